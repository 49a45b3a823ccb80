# A publisher forgot the middle one of three admin tokens

From a model tester's reading of the operator's tools.

**Cause.** A client tried only its first token and the file's. In a second replacement, it had none for a server that it had not called under the middle one.

**Fix.** It tries every token that it has seen, newest first.

**Test.** `AdminTokensTest`.

# A sound package was refused for a plain word in its query

**Found by** a model tester of fixes. [Looking for short credentials](session_token_reaches_homes.md) caused it.

**How it showed.** A package that was fetched with `?passthrough=audio` was refused for its group called `audio`, even with `--public-urls`.

**Cause.** A short value counted as a credential if its parameter's name only looked like one.

**Fix** (261cc562). The source is asked about such values.

**Test.** `SourceSecretsTest.aWordIsNoCredentialForANameThatOnlyLooksLikeOne`.

This entry was written afterwards, from the commit and the entries that it links to.

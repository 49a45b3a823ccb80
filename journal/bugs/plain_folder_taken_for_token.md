# Ordinary folders passed for tokens

**Found by** a model tester of the fixes to publishing.

**How it showed.** `Season01Episode02`, `BBCOneScotland` and `20270106093000` were renamed in silence, and keys in them refused.

**Cause.** The fix of `known_token_in_folder_name` knew too few shapes of names.

**Fix.** A run is a token if it is a hash, very long, or falls into scraps of one or two letters. A time is hidden only beside a token. A renamed folder gets a notice.

**Test.** `SourceSecretsTest.aFolderThatMayHoldATokenGetsAnotherName`.

**Cost.** A short random token is a little likelier to pass for a name.

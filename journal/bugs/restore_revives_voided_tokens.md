# Restoring control brought back voided tokens

**Found by** a model tester of payouts.

**How it showed.** After `tokens --replace-key` and a restore of an earlier backup, a voided token enrolled again. By the same cause, control refused every token under a key that its backup lacked.

**Cause.** Only control's own state had the tokens' public key.

**Fix.** It is one of the settings, which the servers hand back after a restore.

**Test.** `DeviceTokensTest.aRestoreBringsBackNoKeyThatWasReplaced`.

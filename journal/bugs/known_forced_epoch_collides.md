# An epoch forced after a restore collided with one that a late server knew

Known from [recovery](../recovery.md); a model tester of keys and upgrades showed it.

**How it showed.** Control was restored while the only servers that knew epoch 1 were down. `rotate-keys --force` made another epoch 1. When they
returned, their key replaced it, and a home that had changed over was shut out.

**Cause.** Control did not remember which servers it had not heard, and epochs are merged by number.

**Fix.** `Resume` lists those servers, and the leader strikes each off once it follows control or leaves the cluster. Until then a new epoch is
refused, with their names. Skipping numbers would have let the rotation pass, but the merge would then have had to bring an unknown, perhaps
stolen, key back beside it.

**Cost.** A server that has been dead since a restore must be started, empty if need be, or replaced before the next epoch.

**Test.** `RecallTest.aLateServerOverrulesNothingThatWasSetSinceAndNoEpochBeginsWithoutIt`.

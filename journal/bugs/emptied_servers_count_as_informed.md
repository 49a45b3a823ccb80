# Emptied servers made a restore count as informed

**Found by** a model tester of earlier suspicions.

**How it showed.** With five of six servers empty and one on an old disk, a second restore of one backup gave out the first one's ids.

**Cause.** `Recall` counted every server that answered as a witness.

**Fix.** A witness has a directory as new as the backup, which it did not copy from another since it started empty. Without most of them the restore is blind. Old disks everywhere still look like a short history; nonces make that harmless.

**Test.** `RecallTest.emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce`.

**Cost.** Such a restore skips 262,144 more ids.

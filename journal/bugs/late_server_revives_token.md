# A late server's old disk revived a replaced enrolment token

**Found by** a model tester of the ledger and control, from reading. K57.

**How it showed.** In a test. After a blind restore, control could not tell whether a token of 0.5.0 or the backup's was the later, and let neither enrol. One server then returned with a disk from before the change, and the old token enrolled again.

**Cause.** `Recall.afterSetback` took any late server's token as vouched for.

**Fix.** While the token is in doubt, a late server ends that only by agreeing with `join.json`.

**Test.** `RecallTest.aLateServersOldDiskDoesNotReviveATokenThatAnEarlierReleaseReplaced`, seen to fail first.

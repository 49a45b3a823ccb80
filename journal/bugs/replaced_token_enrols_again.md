# A restore brought a replaced enrolment token back

**Found by** a model tester of earlier suspicions.

**How it showed.** After every disk was lost, the leaked token enrolled, and the one in the latest `join.json` did not.

**Cause.** Control went by the hash in its backup.

**Fix.** A token begins with the directory's version at its making, and a resuming control takes the later of the two. Always taking `join.json`'s is as unsafe, since a replica's copy may be old. If a token of 0.5.0 differs from the backup's and too few servers can tell, neither enrols, and control's health names the command that makes a new one.

**Test.** `RecallTest.aTokenThatWasReplacedAfterTheBackupStaysReplacedThoughEveryDiskIsLost`, `EnrolmentTokenTest`.

**Cost.** In that last case, enrolment waits for the operator.

# Control ignored its newest backup, after the restore of an older one

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Every disk was lost, and Monday's backup was restored by mistake. Friday's was restored next, but its revocation, cap and epoch did not come back, and nothing said so.

**Cause.** Control took the servers' settings whole if their version was higher, and a restore raises it.

**Fix.** If the servers' directory comes from a restore that had not heard of the backup's version, the backup counts as a late server: its settings hold, except for those changed since that restore.

**Limit.** Titles, purges and withdrawals of both sides were and are kept. For a title that both list, the fallback and popularity are the servers', since nothing records whether they were set after the first restore.

**Test.** `RecallTest.aNewerBackupIsInForceAfterTheRestoreOfAnOlderBesideWhatWasSetMeanwhile`, seen to fail first. The tester's script holds.

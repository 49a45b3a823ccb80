# A restored control stopped waiting for a server that was added after the backup

**Found by** a model tester of the operator's tools.

**How it showed.** The one disk that knew of a `publish` and an `unpublish` was on such an origin. After `control resume` an epoch could begin, and when the origin returned both changes were lost.

**Cause.** `Recall.stillUnheard` took a server's absence from the directory for its removal, though the directory was the backup's.

**Fix.** A server in the cluster's file is awaited until an `apply` since the restore leaves it out. One that such an `apply` moves had the same fault, and is now awaited under its name.

**Not chosen.** Going by the file alone: that on control's own hosts may be stale, and then no `apply` would end the wait.

**Test.** `RecallTest.aServerThatWasAddedAfterTheBackupIsAwaitedUntilAnApplyLeavesItOut` and `aServerThatIsMovedWithItsDiskAfterARestoreIsStillAwaited`, seen to fail first.

**Cost.** With a stale file that names a dead server, no epoch begins until `apply` has run.

# restore_waits_for_moved_servers

**Found by** a model tester of the operator's tools.

**How it showed.** Two schedulers had moved since the backup. Four of six servers answered, and the restored control went on waiting for most.

**Cause.** It asks at the backup's addresses and at those of its own file, and counted each address as a server.

**Fix.** A server counts once, by its name.

**Test.** `RecallTest.aServerThatMovedAfterTheBackupCountsOnceAmongMost`, seen to fail first. The tester's script held on the fix.

# A restored control waited for a server that had been removed

**Found by** a model tester of upgrades.

**How it showed.** Control stayed unhealthy, and asked for a scheduler that was in no `cluster.toml`.

**Cause.** `Recall` chose whom to wait for from the backup, before it read the servers' directories.

**Fix.** It reads the newest directory first, and waits for no server that is neither there nor in its own file.

**Test.** `RecallTest.aServerThatWasRemovedAfterTheBackupIsNotAwaited`.

**Cost.** None.

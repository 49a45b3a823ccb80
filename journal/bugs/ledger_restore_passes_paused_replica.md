# `ledger restore` passed beside a paused replica (K48)

**Found by** a model tester of the operator's tools.

**How it showed.** With one replica paused and two killed, `ledger restore --index 1` exited with 0. No loss was shown.

**Cause.** The ledger had its own check, which took a timeout for a stopped replica. Only control's had been mended.

**Fix.** Both use `Replicas.isAnyRunning`.

**Test.** `ClusterFolderTest.aRestoreIsRefusedBesideAPausedReplica`, seen to fail first.

**Cost.** A restore waits for each lost host's connection to time out.

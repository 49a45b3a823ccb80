# `apply` and `status` passed while a replica dialled its peer's old address

Found by a model tester of the operator's tools.

**How it showed.** A ledger replica was moved, and one of the other two was not restarted. Every check passed. One crash then left the group without a leader.

**Cause.** Peers' addresses are fixed at the start, and `directory_needs_restart` covered only a server's own. Control had no such gauge.

**Fix.** Ledger and control replicas raise it while the directory lists their group at other addresses than they started with.

**Test.** `ReshapeTest.aReplicaThatStillDialsAMovedPeerNeedsARestart`.

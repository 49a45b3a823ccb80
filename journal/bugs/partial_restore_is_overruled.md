# A replica that kept its data overruled two restored ones

Known from the ledger's manual; a model tester of replication showed it.

**How it showed.** A backup was restored a second time, on two replicas only. The third one's log replaced theirs, and all turned healthy.

**Cause.** The lineage was a checksum of the restored state, so two restores of one file shared it.

**Fix.** Each restored replica draws a random share, and keeps it in `founding`. At the first start it asks for the other two, and writes its
snapshot again under the checksum plus all three. A peer that has a lineage already must have that very sum, which it has only if it added this
replica's share. Until then the replica tells its peers that it has nothing. Restoring or emptying the missed replica lets them go on.

A name for each restore, which the operator passes to all three, would have been less code. But the manual's `--index` command has none, and a
default name brings the fault back.

**Cost.** The first start after a restore writes the snapshot once more. A standing has four more bytes, sent only to a peer that asks for them.
All three replicas need this release to finish a restore.

**Tests.** `ProvenanceTest.secondRestoreOfOneStateWaitsForTheReplicaThatWasMissed` and `twoRestoredReplicasRefillAnEmptyOneAndRestart`.

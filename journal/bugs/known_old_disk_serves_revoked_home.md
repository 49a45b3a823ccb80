# A scheduler on an old disk gave grants to a revoked home

**Found by** [directory.md](../directory.md) and [recovery.md](../recovery.md), which knew it, and shown by a model tester of keys.

**How it showed.** A scheduler restarted on a disk from before a `revoke`, with no other server in reach. The revoked home played 4 of 4 segments.

**Cause.** After one round of questions, answered or not, the scheduler started its shards from its own copy.

**Fix.** It opens no shard until it has heard control, a server that has heard control, or most of the servers other than control, itself among them. It hands its directory on meanwhile,
so servers that all start together do not wait for each other.

**Not chosen.** Waiting for every server would let one host that stays off after a power cut stop all viewing, since control cannot start then either.
A ledger replica does not wait: it commits nothing without another replica, whose directory it takes within seconds.

**Cost.** A scheduler that restarts with control and most servers out of reach serves nobody until they return. An old copy can still pass if most servers have one, and control is down.

**Why that stays open.** Every disk in reach is then from before the `revoke`. The scheduler sees exactly what it would after a power cut in which nothing was revoked and one host stayed off, so it must
serve in both cases or in neither. Serving in neither is a fix, and was not made: with one control replica's host off, the other two cannot start, and no home could play until it was back.
That breaks the promise that viewing goes on without control, in a far likelier fault. The revocation is in force again as soon as control or any server that knows of it answers.
`DirectorySyncTest.aRevocationHoldsWhileControlIsDownAndMostServersAreOnOldDisks` is expected to fail.

**Test.** `DirectorySyncTest.aSchedulerWhoseDiskMayBeOldGivesNoGrantsUntilMostServersHaveAnswered`, seen to fail first.

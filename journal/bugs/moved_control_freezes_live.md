# Live publishers lost control once a moved replica led

**Found by** a model tester of the operator's tools.

**How it showed.** After a replica's move, an election and an origin's restart, a channel froze for good with every server healthy.

**Cause.** `ControlClient` kept the replicas that `cluster.toml` had at its start.

**Fix.** `ControlFinder` adds those of each directory. While none leads, it reads the file again and asks other servers for theirs, which also covers a restore on new hosts.

**Test.** `ControlServerTest.aRunningClientFindsAControlThatHasMovedByItsFileOrByAnyServer`.

**Cost.** While control is down, a publisher polls up to three other servers a second.

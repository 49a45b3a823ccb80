# `recover` during an upgrade left control down

**Found by** a model tester of the operator's tools, control and the ledger.

**How it showed.** Two replicas had been upgraded from 0.6.0, and the third's host was lost. After `recover`, control waited for that replica for good.

**Cause.** Resuming writes stamps, and stamps waited until all three replicas had answered as upgraded.

**Fix.** A control that serves nobody waits only for a replica that answers as older (`Upgrade.obstacleTo`). One that returns with the old release stops at that entry, and asks to be upgraded. Commands now quote the leader's reason for waiting, and no longer say that there is no leader.

**Test.** `UpgradeTest.aStateOfTheReleaseBeforeStampsResumesThoughAReplicaIsGone`.

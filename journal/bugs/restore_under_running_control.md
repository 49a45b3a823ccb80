# A restore swapped the folders of running replicas

Found by a model tester of keys and upgrades.

**How it showed.** `control restore` with an outdated admin token exited 0 under a running control. The replicas went on writing to the folders
that had been moved aside, and a title published afterwards was gone at their next start.

**Cause.** "No answer" was taken for "stopped", and a refused token or a paused process gives none. Nothing locked the folder.

**Fix.** A replica holds a lock on its folder, and a restore of either role takes that lock first. This also keeps a second process from
repairing the log under a running one. The question over the network stays, for replicas on other hosts.

**Tests.** `ControlServerTest.aRestoreWithAnOutdatedTokenLeavesRunningReplicasAlone`; `ProvenanceTest.runningReplicaKeepsOtherProcessesAndUsersOut`.

# `rotate-keys` during control's upgrade stopped the old replicas

It came with [the fresh master key](new_epoch_reuses_stolen_key.md), and was found by a model tester of the fixes to the ledger and control.

**How it showed.** One upgraded replica led. `rotate-keys` made both others exit, and control had no leader.

**Cause.** The leader stored every such command as a new kind of entry, trusting the operator to upgrade all three first.

**Fix.** It uses the new kind only to replace a prepared key. Before any new kind, also those that follow `recover` or a restore, it asks the
replicas for `control_command_set`, and refuses while one that answers lacks it.

**Left.** A silent replica cannot hold control up, or `recover` would be useless. If it returns with the earlier release, it stops until it is upgraded.

**Test.** `ControlServerTest.noEntryIsStoredThatWouldStopAReplicaOfAnEarlierRelease`.

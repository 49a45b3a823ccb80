# A migration's last step was refused on the host where `init` had run

Found by a model tester of the operator's tools. [An earlier fix](payouts_step_is_refused.md) left it.

**How it showed.** `migrate` said to stop a group that was migrated and serving.

**Cause.** The other hosts' blank folders made the group pending, and any folder that had run was then refused, even a migrated one.

**Fix.** Only a folder that has run and is itself pending is refused.

**Test.** `MigrationTest.itIsAlsoPassedOverBesideAReplicaThatHasBeenMigratedHere`.

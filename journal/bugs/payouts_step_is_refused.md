# The last step of a migration on separate hosts was refused

Found by a model tester of upgrades.

**How it showed.** `migrate` in the folder with `payouts/` said to stop replicas that were migrated and serving, and converted nothing.

**Cause.** That folder still had the blank `data/` from `init`, which passed for the replicas' own.

**Fix.** A group that is running, and has never run in the folders here, is passed over.

**Test.** `MigrationTest.dataAsInitLeftItIsPassedOverWhileItsGroupRunsOnOtherHosts`.

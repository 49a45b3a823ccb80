# `migrate` left a linked `replica/`'s disk behind

**Found by** a model tester of migration, by reading. It is the mistake that [restores had](restore_over_mount_point.md).

**How it showed.** In a test, the link became `replica.before-migration`, and the new data went to the parent's disk, which may be small or not last. A mount point cannot be renamed at all.
Founding an added ledger group after a start that came too early did the same.

**Fix.** All three share `FixedFolder`, and move such a folder's contents. A migration must also survive an interruption, so the name of the new files' folder records the step, and the old `identity` goes last: servers refuse the folder until then.

**Not chosen.** Working beside the link's target: that is often a mount point itself.

**Tests.** In `MigrationTest`, `foldersThatLeadToOtherDisksAreMigratedThere` and `anAddedGroupIsFoundedOnItsOtherDiskAfterAStartThatCameTooEarly` were seen to fail first. `soTheyAreAfterAnInterruptionAndNoServerStartsOnHalfOfOne` came with the fix. They use links.

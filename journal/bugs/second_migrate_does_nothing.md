# After going back, `migrate` did nothing and exited with 0

Found by a model tester of upgrades.

**How it showed.** A migration on separate hosts was undone by copying the kept folders back. The next said "needs no migration", and all six replicas then refused to start.

**Cause.** `Migration.ofReplica` believed the mark that the first had left in the kept folder.

**Fix.** The mark counts only while `replica/` is not an earlier release's, and a folder loses it when it is moved aside again. It could not go
altogether: nothing in one folder says that the other two are done.

**Left.** Going back does not undo the conversion of `payouts/`.

**Test.** `MigrationTest.foldersThatWereCopiedBackAreMigratedAgain`.

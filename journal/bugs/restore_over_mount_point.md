# A restore failed on a mounted `replica/`, and left a linked one's disk behind

Part of K23, tried by a model on the real command.

**How it showed.** Over a mount point it exited with 2. Over a link, the new data went to the parent's disk.

**Cause.** It renamed the folder.

**Fix.** Such a folder's contents are swapped. The old snapshot goes first and the new one comes last, so an interrupted restore leaves an empty replica, and can be run again.

**Test.** `RecallTest.aReplicasFolderThatLeadsToAnotherDiskIsRestoredThere`.

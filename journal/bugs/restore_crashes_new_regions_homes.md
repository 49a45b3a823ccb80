# restore_crashes_new_regions_homes

**Found by** a model tester of the operator's tools with several regions.

**How it showed.** Control was restored from before a region was added. That region's boxes exited with 70, from an `ArrayIndexOutOfBoundsException`.

**Cause.** A home waited for a directory with its region only at its start, and later took any newer one. Six places index the regions by the home's own.

**Fix.** `HomeDirectory.merge` treats such a directory as a failed poll, so the home plays on by the last one and backs off until `apply` lists its region again. A running shard had the same index, and keeps its region as last listed.

**Tests.** `HomeDirectoryTest.aDirectoryFromBeforeTheHomesRegionIsPassedOverUntilOneListsItAgain` and `OldDirectoryTest.aShardGoesOnThroughADirectoryFromBeforeItsRegion`.

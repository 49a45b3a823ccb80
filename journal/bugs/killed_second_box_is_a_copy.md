# A box with an id of its own was taken for a copy

**Found by** a model tester of the fixes to credit. The fix of copy_between_volumes_unnoticed had caused it.

**How it showed.** A copied folder enrolled anew, and was killed during that start. At the next it said "copied or moved", and lent nothing.

**Cause.** Its identity got the folder's marks before the seal was renewed, so the original's seal counted against it.

**Fix.** The seal comes first, as it already did for `--moved`.

**Test.** `CopiedFolderTest.aSecondBoxIsNoCopyThoughItsFirstStartCouldNotMakeItsSeal`.

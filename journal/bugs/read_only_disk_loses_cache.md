# A read-only disk lost its cache

**Found by** a model tester of the fixes, from reading. The fix for [full_disk_stops_lending](full_disk_stops_lending.md) brought it in.

**How it showed.** In a test, a cache whose probe failed on a disk with room gave up all its segments.

**Cause.** Any failure of the probe counted as a full disk.

**Fix.** Only ENOSPC and EDQUOT count, or under 4 MiB free in a folder that may be written.

**Test.** `DiskCacheTest.aDiskThatRefusesWritesThoughItHasRoomKeepsItsCache`, seen to fail first. `RolesTest.aBoxWhoseDiskIsTooFull...` had made its probe fail with a folder in the way,
which is this fault. It now gets a real ENOSPC from `/dev/full`, and asserts the same.

**Cost.** Java tells those two errors only in words. Under a locale that translates them, a quota or a lack of inodes is not noticed.

# A read-only disk lost its cache

**Found by** a model tester of the fixes, from reading. The fix for [full_disk_stops_lending](full_disk_stops_lending.md) brought it in.

**How it showed.** In a test, a cache whose probe failed on a disk with room gave up all its segments.

**Cause.** Any failure of the probe counted as a full disk.

**Fix.** Only ENOSPC and EDQUOT count, or under 4 MiB free in a folder that may be written.

**Test.** `DiskCacheTest.aDiskThatRefusesWritesThoughItHasRoomKeepsItsCache`, seen to fail first. `RolesTest.aBoxWhoseDiskIsTooFull...` had made its probe fail with a folder in the way,
which is this fault. It now gets a real ENOSPC from `/dev/full`, and asserts the same.

**A wrong first version** knew those two errors by their English words, the only sign that Java gives. A model tester of the fixes showed, as `other_language_keeps_full_disk`, that a German box
out of inodes then never made room. The words now come from the C library itself. `NoRoomTest` was written after that fix. The case and its control held.
`NoRoomTest` was later seen to fail with the English words put back, and with every failure counted as a lack of room.

**Cost.** None.

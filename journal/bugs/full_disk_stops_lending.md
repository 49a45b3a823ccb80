# A disk that other files filled stopped a box's lending for good

**Found by** a model tester of the fixes to the home, from reading. The fix for [known_full_disk_loses_receipts](known_full_disk_loses_receipts.md) brought it in.

**How it showed.** In a test, a box that could not write its receipts kept its whole cache. It had no slots, so nothing was written to the cache, which alone noticed a full disk.

**Fix.** While the receipts or a limited box's count cannot be written, the cache deletes 4 MiB every 10 s and offers less. It does not ask the file system for its free space, which a quota would not show in.

**Test.** `RolesTest.aBoxThatCannotWriteItsReceiptsGivesUpSomeOfItsCache`, seen to fail first.

**Cost.** A lasting write error of another kind slowly empties the cache of a box that lends nothing anyway.

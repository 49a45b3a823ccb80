# A disk that other files filled stopped a box's lending for good

**Found by** a model tester of the fixes to the home, from reading. The fix for [known_full_disk_loses_receipts](known_full_disk_loses_receipts.md) brought it in.

**How it showed.** In a test, a box that could not write its receipts kept its whole cache. It had no slots, so nothing was written to the cache, which alone noticed a full disk.

**Fix.** While the receipts or a limited box's count cannot be written and the disk is full, the cache deletes 4 MiB every 10 s and offers less.
Full means under 4 MiB free, or that a byte cannot be written in the cache's folder, as under a quota. A first version did not ask, and a model's review found that any lasting error would have emptied the cache.

**Test.** `RolesTest.aBoxWhoseDiskIsTooFullForItsReceiptsGivesUpSomeOfItsCache`, seen to fail first.

# A read error that passed cost a box its receipts

**Found by** a model tester of the fixes to the home. The fix for [unreadable_file_stops_box](unreadable_file_stops_box.md) brought it in.

**How it showed.** After one start at which `receipts` gave EIO, or belonged to root, none of its receipts was credited.

**Cause.** `SmallFile` took every failed read for damage and set the file aside. Nothing read it again, and the next fault overwrote it. With no receipts in sight, former ids' keys were deleted too.

**Fix.** A denied permission is no damage: the box refuses to start, names the file and changes nothing. A file that is set aside never replaces another. Each start takes back the receipts of those that can be read whole, and deletes them once `receipts` is rewritten. Former keys stay while one cannot be read.

**Tests.** `FileReceiptStoreTest.receiptsThatCouldNotBeReadComeBackOnceTheyCan` and `SmallFileTest.aFileOfAnotherUserIsRefusedAndLeftAsItIs`.

**Cost.** A box that lends between the fault and its next start submits later terms first, so the receipts that come back may have expired. A passing EIO on `usage` still costs a limited box its month, and on `cache/shelves` its cache.

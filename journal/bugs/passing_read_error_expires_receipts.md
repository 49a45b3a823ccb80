# Receipts that could be read again came back only to expire

Found by a model tester who tried the known limits on real processes.

**How it showed.** `receipts` gave EIO at one start, and the box lent in that run. The next start took four receipts back, and all expired.

**Cause.** The later term had made the ledger forget theirs.

**Fix.** While such a file is there, the box lends in blind starts, which push no ordinary one out, however often it restarts. The ledger also
[remembers the two starts before the highest](../several-starts.md).

**Cost.** Until the file is read or deleted, the box has at most 27 grants open.

**Test.** `ClonesTest.receiptsThatComeBackAfterLaterStartsArePaidAndStopNoLending`, and `aBoxThatCannotReadItsReceiptsLendsApartFromThem`.

# A power cut during a flush counted as two damaged disks

It came with [the fix for damaged logs](two_damaged_logs_lose_credit.md), and was found by a model tester of the fixes to the ledger and control.

**How it showed.** Both followers lost power in a flush, and their disks kept its second page but not its first. The group waited for `recover`.

**Cause.** `LogRepair` took any sound entry after a bad one for damage. This was first accepted as a rare cost, which was wrong: followers flush
the same bytes at the same moment, so they tear together.

**Fix.** A bad entry is torn if part of it is zeros to the end of a sector, which is what a preallocated file holds where a write never landed.

**Left.** A disk that zeroes a flushed sector of the open segment leaves the same bytes, and counts as old, not as damaged.

**Test.** `LogRepairTest.unflushedWriteOfWhichOnlyALaterSectorWasKeptIsTorn`.

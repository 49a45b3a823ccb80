# One read error stopped a limited box's lending for the month

**Found by** a model tester of earlier suspicions.

**How it showed.** After EIO for `usage` at one start, a box counted its whole limit as sent, also on a sound disk. `/health` said `ok`. The same error for `cache/shelves` emptied the cache.

**Cause.** The file was set aside and never read again, and the count that stood in for it looked like a real one.

**Fix.** `usage` records how much was only assumed. The box tries the old file at each start and, ever less often, while it runs, and then puts its count in that place. What was sent meanwhile still counts, so simply renaming the file back would not do. The cache's lists are rebuilt from the segments.

**Test.** `AllowanceTest.aCountThatCouldNotBeReadIsTakenBackAtALaterStart` and the three after it; `DiskCacheTest.aListThatCannotBeReadCostsNoSegment`.

**Cost.** While a count is assumed, `usage` has a third version, which 0.5.0 takes for damage.

## Details, as of 0.6.0

A file that cannot be read in three tries is kept as `NAME.unreadable`, with a number if that is taken. The cache's lists are rebuilt from its segments.
The month's count is taken back once it can be read; until then a limited box uploads nothing, and `/health` says so.
Each start takes back the receipts of such a file, if it can now be read. Until then the box lends in a
[range of its own](../../docs/ledger.md#the-order-of-terms), so that they do not expire.

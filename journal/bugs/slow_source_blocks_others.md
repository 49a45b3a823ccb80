# One slow store stopped every in-place title, unseen

**Found by** a model tester of titles and publishing.

**How it showed.** A store trickled at 4 KB/s. Its reads took all 128 of the origin's searches, and `/health` stayed 200.

**Cause.** A read had no limit as long as bytes came, and all hosts shared the searches.

**Fix.** A read fails after 10 s plus 1 s for each 100 KB, and one host gets at most 96 searches. Two slow stores at once can still take them all,
but the origin is then unhealthy and names a title.

**Cost.** A single store is read 96 at a time, not 128.

**Test.** `OriginsTest.aStoreThatStopsInTheMiddleOfItsAnswersHoldsOnlySomeReadsAndThenFails`.

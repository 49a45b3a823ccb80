# The library stepped down into another period

**Found by** a model tester of clients and publishing.

**How it showed.** In a shortage, requests for one period's top rung got the pictures of another period.

**Cause.** Segments of one-file representations all started at 0, so equal periods seemed aligned.

**Fix.** They start where their period does, and `Ladder.isAligned` compares every start, not only the first.

**Test.** `SourceBytesTest.aFileOfOnePeriodIsNoLowerRungOfAnother`.

**Cost.** Such a title has to be published again.

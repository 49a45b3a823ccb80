# A title of 0.4.0 gave a repeated segment its first initialisation (K37)

**Found by** reading; the manual said so.

**How it showed.** In a unit test, a segment that is listed under two maps came with the first both times.

**Cause.** Such an index states no order, and the library looked a segment up in the manifests by its name alone.

**Fix.** It also counts how often the segment has been played, and takes that listing, or that period.

**Test.** `StretchesTest.anEarlierTitlesSegmentUnderTwoInitializationsHasEachInItsPlace`.

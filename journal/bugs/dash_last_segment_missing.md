# A missing last DASH segment went unnoticed

**Found by** a model tester of titles and origins.

**How it showed.** A package of 11.9 s without its last 3.9 s was published with exit status 0.

**Cause.** A segment was optional if it ended after its period, however much of it lay within.

**Fix.** It is optional only if at most half a second lies within, which leaves room for packagers' rounding.

**Test.** `SourceBytesTest.aLastDashSegmentMayBeMissingOnlyIfNextToNoneOfItIsPlayed`.

**Cost.** An MPD that overstates its length by more than that is refused.

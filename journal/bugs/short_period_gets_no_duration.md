# A very short period before a hole got a duration of zero or less

**Found by** a model that read [the fix for dash.js's freeze](long_outage_freezes_dashjs.md). It was not seen in a player.

**Cause.** A quarter of a segment was taken off the period, which may hold less than that of its only segment.

**Fix.** At most a quarter of the period is taken off.

**Test.** `ShownMpdTest.aPeriodWithOnlyTheEndOfOneSegmentKeepsSomeDurationBeforeAHole`, seen to fail first.

**Cost.** None.

# A sliding SegmentList lay in the future

**Found by** a model tester of live channels.

**Showed:** With a publisher 40 s after ffmpeg, segments lay 30 s ahead.

**Cause:** ffmpeg raises both the period's start and `startNumber`, and both were added.

**Fix:** `Representation.placeList` decides which segment a period starts with when it first sees that start, and keeps it. Packagers that leave the start alone are read as before.

**Test:** `LiveTimelineTest.aListThatHasSlidLiesAtItsTime`, and the lists of `LivePeriodsTest`. The tests were written after the fix, and then seen to fail on the code before it.

**Left:** a list states only a nominal duration, so its times drift where segments really last longer.

# A live event's index grew without bound

**Found by** the journal's entry on the index, from reasoning. It was not shown on real processes.

**Showed:** Every index repeats the window. At about 130,000 segments a box with 1 GB refuses the title, which five renditions of 2 s reach in 14 hours.

**Cause:** Nothing bounded a window that the encoder does not slide.

**Fix:** At 50,000 segments in all, or half that in an MPD, the window slides, with a notice. Deltas would keep the start, but need a new format and a chain of fetches for each joiner.

**Test:** `LiveAdsTest.anEventsWindowSlidesOnceAnIndexWouldGrowTooLarge` and `LiveTimelineTest.aWindowThatNeverSlidesDoes...`. The tests were written after the fix, and then seen to fail on the code before it.

**Cost:** viewers of such an event lose its start, at under half the length at which small boxes lost all of it. The playlist also loses its `EVENT` tag, which RFC 8216 does not foresee.

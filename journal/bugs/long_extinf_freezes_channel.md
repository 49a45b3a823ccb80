# One wild duration froze a channel

**Found by** a model tester of sources as they are in the field.

**Showed:** After one segment that was listed as 3,000 s long, the playlist was not asked for again.

**Cause:** The next request was put off by the mean of the newest durations, without a bound.

**Fix:** It is put off by their median, and by 10 s at most. A playlist's longest segment counts as four medians at most, since takeovers and the end are timed by it.

**Test:** `LiveFieldTest.oneWildDurationDelaysNothing`.

**Later:** an MPD's longest segment set the players' delay for good. It now counts for four minutes at most: `LiveTimelineTest.oneLongSegmentDoesNotSetTheDelayForGood`.

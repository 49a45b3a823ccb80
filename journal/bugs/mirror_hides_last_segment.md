# An encoder's last segment before its restart was left out

**Found by** seed 5 of `SuccessionTest`. The test was then given a pause before each restart, which hid the bug. The pause is gone.

**Cause.** Every look during that segment's time met a mirror that lagged, and the next one showed the new run. No listing of that run has the segment.

**Fix.** Once a source has given an older playlist between two newer ones, a restart waits for one segment's time. Meanwhile the playlist is asked for every 100 ms, and whatever continues the old run is taken first.

**A failed try.** Any older playlist first counted as a sign of mirrors, and the wait set the clock of the lag back. An encoder that went back over the same pictures was then never followed; `LiveAdsTest` showed it.

**Cost.** Behind such mirrors a restart reaches players one segment later, after ten requests a second for each playlist. A segment that no mirror lists in that time cannot be known.

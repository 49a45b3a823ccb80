# An encoder's last segment before its restart was left out

**Found by** seed 5 of `SuccessionTest`. The test was then given a pause before each restart, which hid the bug.

**Cause.** Every look during that segment's time met a mirror that lagged, and the next one showed the new run. No listing of that run has the segment.

**Fix.** Once a source has given an older playlist between two newer ones, a restart waits for one segment's time. Meanwhile the playlist is asked for every 100 ms, and whatever continues the old run is taken first.

**A failed try.** Any older playlist first counted as a sign of mirrors, and the wait set the clock of the lag back. An encoder that went back over the same pictures was then never followed; `LiveAdsTest` showed it.

**Cost.** Behind such mirrors a restart reaches players one segment later, after ten requests a second for each playlist. A segment that no mirror lists in that time cannot be known.

**Further seeds.** Without the pause, seed 5 fails at 1489b13f, before the fix. With the fix, seeds 7 to 1006 were run once, and 159, 272 and 945 lost the same kind of segment: the usual pace looks only once or twice in a segment's time.
So such a source is now asked ten times a segment, for as long as it runs, which is a further cost. That makes the loss rarer, and cannot rule it out. Each of the test's own seeds now runs both without the pause and with it.
After that change 201 of those seeds were run again, not those three among them, and passed.

**Run again.** Seeds 159, 272 and 945 pass in both forms, with no further change. Over HTTP a crowded machine ran four cases a minute, so the sweep used a copy of `WebClient` that calls the test's script directly.
Seeds 7 to 698 passed so, in both forms; 699 to 1006 were not run. A segment that no look meets cannot be known, and `aRunsLastSegmentIsPlayedThoughEveryLookMeetsAMirrorThatLags` is expected to fail.

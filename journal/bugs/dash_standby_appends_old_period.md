# A standby listed an old ad again

**Found by** a model tester of live channels.

**Showed:** After a takeover the ad followed the last period once more, and the stream's end was cut back to it.

**Cause:** Adoption set marks only for the last period's ids.

**Fix:** Each period has a floor, and adoption puts it at the last period's start. Earlier periods that match by content carry on too. An MPD of 32fec20 that has such a period is adopted without it.

**Test:** `LivePeriodsTest.outagesAndTakeoversLoseAndRepeatNothing`, and `LiveTimelineTest.anEarlierReleasesIndexIsAdopted`, whose index is written by hand. The tests were written after the fix, and then seen to fail on the code before it.

**Wrong first:** a standby knew only each track's newest stored segment by content. If that was of a period not yet offered, it took its own encoder for another. One seed in 200 showed it. The index's checksums now serve for the rest.

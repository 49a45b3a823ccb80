# An ad's period that had no start yet was put at second 0

**Found by** a model tester of sources.

**How it showed.** Players got the ad at once. When its start came, they got the show's last nine segments again.

**Cause.** A period after one of unknown length defaulted to the start 0.

**Fix.** `Mpd.dropEarlyPeriods` leaves it out of a dynamic MPD until something gives its start.

**Test.** `MpdTimeTest.aPeriodWithoutAStartWaitsForOne`, seen to fail first.

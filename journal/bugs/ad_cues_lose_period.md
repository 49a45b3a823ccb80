# Shaka Packager's live `--ad_cues` lost whole periods

**Found by** a model tester of the fixes to live channels, who saw it once.

**How it showed.** The period between two cues was left out, with no notice.

**Cause.** In a dynamic MPD, Shaka Packager 3.4.2 lets media times run on through its periods, and writes no `presentationTimeOffset`. By the standard, a period that starts at 11 s and has segments from 11 s then plays them from 22 s, which is after its end.

**Fix.** Live, such a period's offset is its start. A valid MPD can have the same numbers once its window has slid, so this applies only where Shaka Packager has signed the MPD in its first comment, and not to a period whose times begin anew.

**Test.** `LiveTimelineTest.shakaPackagersPeriodsKeepTheMediaTimesOfTheFirst`, seen to fail first. Its form is that of the packager's real output.

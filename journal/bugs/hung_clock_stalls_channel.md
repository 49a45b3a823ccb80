# A hung time server held a live channel up

**Found by** a model tester of the sources.

**How it showed.** Segments of 6 s came up to 6.6 s late.

**Cause.** `SourceClock` asked on the thread that takes the segments, every 10 s.

**Fix.** It asks through `LiveRounds`, so a request that hangs runs on by itself.

**Test.** `MpdTimeTest.segmentsAreTakenWhileTheTimeServerHangs`, seen to fail first.

**Cost.** The first request that hangs is still waited for, for 2 s.

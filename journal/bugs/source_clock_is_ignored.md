# A live MPD never started if its source's clock differed

**Found by** a model tester of the known suspicions.

**How it showed.** The source's clock was 45 s behind, and `UTCTiming` said so. The publisher asked only for segments that were yet to be made.

**Cause.** Nothing read `UTCTiming`.

**Fix.** `SourceClock` reads a direct time, or asks an allowed time server every 10 s. A time counts only once it has moved, since an MPD that was written once states the same one for hours. Differences within two segments or 3 s are ignored. Players get a start that is right by the publisher's clock.

**Test.** `MpdTimeTest.segmentsAreCountedByTheClockThatTheSourceNames`, seen to fail first. `aTimeThatWasWrittenOnceIsNoClock` guards the other side.

**Not done.** `http-head` and NTP are not read. Nor is the answer's `Date`, which is the web server's clock and may not be the encoder's.

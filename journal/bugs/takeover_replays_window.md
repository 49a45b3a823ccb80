# At a takeover, an old playlist passed for a restart

**Found by** a model tester of live sources.

**How it showed.** One of two mirrors was 4 s behind. After a takeover, players got a discontinuity and up to a window of old segments.

**Cause.** A publisher knew an old copy only by segments that it had taken itself.

**Fix.** `LivePast` holds the last 64 segments that players have had, from any run or publisher. A listing that ends on one of them is an old copy, unless that lasts for four segments. Each index notes the encoder's number of each playlist's newest segment; names and checksums were in it already.

**Test.** `SuccessionTest.throughLagLoopsGapsRestartsAndTakeoversPlayersGetEachSegmentOnce`.

**Cost.** About 30 bytes for each playlist in an index, and one segment read for each old copy. An encoder that restarts with the same names and bytes is followed up to four segments later.

**Not fixed.** `LiveTimeline.start` still begins a new period if a successor's first MPD is an old copy.

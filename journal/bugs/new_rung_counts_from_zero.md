# A rung that was added across a publisher's restart counted its own discontinuities

**Found by** a model tester of encoders.

**How it showed.** The new rung was at discontinuity 1 and the sound at 2, and hls.js showed no picture.

**Cause.** A new playlist takes its count from those that this publisher has taken from. If it came first, there were none.

**Fix.** It waits until one of the adopted playlists has had a segment, for three segments' time at most.

**Elsewhere,** from that tester's leads. A rung that was out of the ladder at the restart took up its old count when it returned; it now joins as a new one.
And ffmpeg may write two discontinuity tags on one segment, which players counted as two and a successor as one; the second is now left out.

**Tests.** `HandoverTest.aRungThatIsAddedAcrossARestartCountsAsTheOthersDo` and `aRungThatReturnsLongAfterARestartCountsAsTheOthersDo`; `LiveChangesTest.twoDiscontinuityTagsOnOneSegmentCountOnceFromTheStart`.

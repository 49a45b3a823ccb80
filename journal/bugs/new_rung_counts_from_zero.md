# A rung that was added across a publisher's restart counted its own discontinuities

**Found by** a model tester of encoders.

**How it showed.** The new rung was at discontinuity 1 and the sound at 2, and hls.js showed no picture.

**Cause.** A new playlist takes its count from those that this publisher has taken from. If it came first, there were none.

**Fix.** It waits until one of the adopted playlists has had a segment, for three segments' time at most.

**Test.** `HandoverTest.aRungThatIsAddedAcrossARestartCountsAsTheOthersDo`.

# A new edition with higher numbers got no discontinuity

**Found by** a model tester of clients and publishing.

**Showed:** With epoch numbers, after ffmpeg and its publisher restarted, Chromium's own player stopped.

**Cause:** Higher numbers contradicted nothing that the gateway had shown.

**Fix:** An edition continues only if it also has a number that was shown, or a higher count of discontinuities.

**Test:** `NumberingTest.anEditionWhoseNumbersHaveOnlyJumpedAheadGetsADiscontinuity`, written with the fix.

**Cost:** a needless discontinuity if a gateway misses a whole window across a takeover.

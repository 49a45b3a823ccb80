# With one origin dead, a short stall of the other refused requests at once

**Found by** a model tester of the fixes. It came from [the fix for a dead origin](dead_origin_refused_late.md), and was never released.

**How it showed.** One origin had been dead for over 8 s, and the other was paused for 3 s. Requests with 20 s to go ended as `UNAVAILABLE` within 1.4 s.

**Cause.** A pass gave the silence of its own origin, and homes took it for that of all. I had assumed that a shard picks the best origin, but all silent ones weigh the same, and a home that has met the stall avoids the good one.

**Fix.** A pass gives the time since any origin was heard. A silent origin also weighs less than a live one that is both full and avoided, whatever its cap.

**Test.** `TwoOriginsTest.aStallIsWaitedOutThoughTheOtherOriginHasLongBeenDead`, written first and seen to fail.

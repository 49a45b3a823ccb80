# Rungs had a takeover's discontinuity at different numbers (N12)

**Found by** a model's reading, and shown by a model tester of events and origins.

**How it showed.** At 111 and 110, so that each later moment had two numbers. If the rung that was ahead had begun an ad, the counts differed for good.

**Cause.** Each playlist numbered on from its own last segment.

**Fix.** [One seam](../one-seam.md) for the ladder. In DASH, a new period follows the foremost rung.

**Cost.** A rung that was behind has a gap before the seam.

**Test.** `OneSeamTest.rungsBeginAlikeOnASpareThoughOneWasAhead` and `soTheyDoAfterARestartThatOnlyOneSawABreakBefore`.

# Far behind the edge, a lower rung's filler was played as video

**Found by** a model tester of relays.

**How it showed.** Three fetches of twelve succeeded with one byte, although the rung that was asked for had the segment.

**Cause.** `Want` passed over filler only if `Reel.isLive`, which is false for a channel's past. A lower rung that had nothing at all ended the request too.

**Fix.** `Download.isGap` is the one verdict for filler and for a segment that origins lack behind the edge, in any reel of a channel. The request goes on one rung higher.

**Test.** `LiveGapTest.theRungThatWasAskedForIsPlayedWhereTheLowerHasFillerOrNothing`. Its first form passed without the fix, since the top rung came in time; it now reads the lower one ahead.

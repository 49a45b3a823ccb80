# A standby could not go on with a looped slate

**Found by** a model tester of live sources.

**How it showed.** The publisher died while one file was listed again and again. The standby never took over.

**Cause.** It searched from the end for the last segment that players had, and found it in each new listing.

**Fix.** The index notes that segment's number at the encoder, which is tried first. A search is left for a source with other numbers, and its result is kept.

**Test.** `SuccessionTest.throughLagLoopsGapsRestartsAndTakeoversPlayersGetEachSegmentOnce`.

**Cost.** None.

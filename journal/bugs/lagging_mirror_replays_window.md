# A mirror that lagged was taken for a restart

**Found by** a model tester of live channels.

**Showed:** Players got a whole window again after a discontinuity.

**Cause:** Another `ETag` on the same bytes counted as a rewritten file.

**Fix:** Over HTTP, a playlist that has gone back over the same bytes is behind. Only after four segments of that does another tag mean a restart on the same pictures.

**Test:** `LiveFieldTest.aMirrorThatLagsWithItsOwnEntityTagsReplaysNothing`.

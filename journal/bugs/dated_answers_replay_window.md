# A source that dates each answer anew had its window played twice

**Found by** a model tester of clients and publishing.

**Showed:** When a cache lagged by over four segments, they all came again.

**Cause:** A new date made a file count as rewritten, though its entity tag and bytes were the same.

**Fix:** Where there is an entity tag, it settles that.

**Test:** `LiveAdsTest.aSourceThatDatesEachAnswerAnewReplaysNothingWhenItsPlaylistLags`. The tests were written after the fix, and then seen to fail on the code before it.

**Left:** without a tag, such a source cannot be told from an encoder that restarts on the same pictures.

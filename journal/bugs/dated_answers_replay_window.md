# A source that dates each answer anew had its window played twice

**Found by** a model tester of clients and publishing.

**Showed:** When a cache lagged by over four segments, they all came again.

**Cause:** A new date made a file count as rewritten, though its entity tag and bytes were the same.

**Fix:** Where there is an entity tag, it settles that.

**Test:** `LiveAdsTest.aSourceThatDatesEachAnswerAnewReplaysNothingWhenItsPlaylistLags`. The tests were written after the fix, and then seen to fail on the code before it.

**Without a tag** it still happened, since an encoder that restarts on the same pictures also gives the same bytes a new date. But that encoder has yet to write the newest file that was taken.
So if that one has a new date too, the playlist counts as lagging. The same test without tags was seen to fail first, and `anEncoderThatWritesTheSamePicturesAgainHasRestarted` guards the other side.

**Cost:** one more request for each reading of a playlist that lags. Behind such a source, an encoder that goes back up to 32 numbers and writes the very same bytes is waited for until it has caught up.

# A failover to a twin encoder put gaps in the playlist, at which VLC quits

**Found by** a model tester of the fixes to live channels. [Keeping clear of a fallback's numbers](fallback_has_other_numbers.md) caused it.

**How it showed.** When a source's URL failed over to a twin encoder with a full window, the playlist got gaps that take no time.

**Cause.** The twin passed for an encoder that had gone back a few numbers. And every channel got the gaps, though only a fallback needs them.

**Fix** (6c2df6b9). The title must have a fallback, and the newest number must have gone back.

**Test.** `LiveAdsTest.aTwinEncoderWithAFullWindowGetsNoGaps`. It runs no player.

**Left by it.** An encoder that skipped a few numbers, or went back a few in a title with a fallback, still got such gaps.

This entry was written afterwards, from the commit and the entries that it links to.

# A takeover on another encoder repeated a segment

**Found by** random broadcasts.

**How it showed.** `moments=4 parts=1 ranges=1 start@1400 start@5700/spare`, and a story in which the encoder had restarted and appended.

**Cause.** The newest segment was dated by its file, which in one file or an ad is of another time. And counting back by durations crossed the time that the encoder was down.

**Fix.** With parts it is dated by the playlist, less the parts after it. Counting back stops at a discontinuity before which players have had all.

**Cost.** None.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.

# A trim deleted segments that homes' index still listed

**Found by** random broadcasts, with no fault.

**How it showed.** `liveOrder` gave a key that the origins had deleted half a second earlier.

**Cause.** The publisher trimmed by the index that it had only just stored, or by one that it never wrote, since no manifest had changed.

**Fix.** It trims by what a written index needed at the trim before.

**Cost.** Origins keep 30 s more of each live track.

**Tests.** The story `moments=70 library=1 start@0` in `RandomBroadcastsTest`.

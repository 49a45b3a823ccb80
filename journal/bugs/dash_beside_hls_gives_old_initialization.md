# With DASH beside HLS, an automatic stream's parts brought an old map

**Found by** a model tester of the gateway and parts.

**How it showed.** After an encoder's restart, some first parts brought the earlier run's initialisation, and later got 503.

**Cause.** The gateway took any name of the segment, which might be the MPD's. No playlist lists that, so it fell back on the oldest map.

**Fix.** `Lookup` goes by all of a segment's names, and never guesses between maps. See [the design](../answering-listed-urls.md).

**Cost.** None.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered".

# An automatic stream's segment got 404 as soon as it left its playlist

**Found by** a model tester of the fixes to live channels. [An earlier fix](automatic_stream_mixes_the_past.md) caused it.

**How it showed.** For a window after an encoder's restart, a segment that had just left the playlist got 404.

**Cause.** Such a segment needs its own initialisation. That fix refused it whenever a map might have left with it, since only the newest index was looked at.

**Fix** (baa1d859). `Mixture` keeps the index from which the playlist before was written, and that tells the map.

**Test.** `AutoStreamTest.aSegmentThatHasLeftWithItsInitializationGetsNoOther`.

**Left by it.** The segment still got 404 after a restart of the gateway, or if that earlier playlist did not list it.

This entry was written afterwards, from the commit and the entries that it links to.

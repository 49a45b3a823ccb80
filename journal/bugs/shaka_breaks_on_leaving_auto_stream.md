# Shaka Player's decoder failed on leaving an automatic stream

**Found by** a model tester of the gateway.

**How it showed.** On a thin line, Shaka Player moved from an fMP4 automatic stream to the published top rung, and froze with `PIPELINE_ERROR_DECODE`.

**Cause.** Both playlists named the same map. The stream's segments had left a lower rung's initialisation in the decoder, and Shaka Player saw no reason to load the map again.

**Fix.** The stream's map has a parameter of its own. It is the same file, so ranges of it still work.

**Test.** `RandomLaddersTest` demands that no two streams share a map's URL.

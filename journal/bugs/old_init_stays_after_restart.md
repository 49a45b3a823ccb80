# An old initialisation segment stayed after a restart

**Found by** a model tester of live channels.

**Showed:** ffmpeg with `append_list` was restarted with another picture size. Over HTTP, players kept getting the old `init.mp4`.

**Cause:** A fetched tag reused what the window's first segment had, so its file was never read again.

**Fix:** It reuses what its newest segment has, and keys and maps are read again after a discontinuity or a pause. If the bytes differ the window is spliced, so older segments keep theirs. That holds for local files too, where they used to get the new bytes.

**Test:** `LiveCdnTest.aMapThatIsRewrittenUnderOneTagGoesWithTheSegmentsAfterTheRestart`.

**Cost:** one request for each key and map at a discontinuity.

# Live segments were answered with their playlist

**Found by** a model tester of clients and publishing.

**Showed:** Where `live.php?ch=1` lists `live.php?seg=N`, every segment began with `#EXTM3U`.

**Cause:** Both had one path, and a playlist's path has no versions.

**Fix:** A live file whose path is that of its own or a top manifest gets another.

**Test:** `LiveFieldTest.segmentsThatDifferFromTheirPlaylistOnlyInTheQueryGetAnotherPath`.

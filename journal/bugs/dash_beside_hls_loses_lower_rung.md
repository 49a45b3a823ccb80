# With DASH beside HLS, an automatic stream's lower rung got an old map or 404

**Found by** a model tester of the gateway and parts.

**How it showed.** In a shortage after an encoder's restart, half of the segments brought the earlier run's initialisation, and later got 404.

**Cause.** That of [the parts](dash_beside_hls_gives_old_initialization.md), in `AutoStreams.choose`. The look-up of a lower rung's name at the fallback had it too.

**Fix.** `Lookup`, and `Rungs.nameOf` prefers a playlist's name. A lower rung whose map is unknown gives way to the stream's own, whose URL names its map. See [the design](../answering-listed-urls.md).

**Cost.** Nine characters in each such URL of a live playlist.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered". Also `AutoStreamTest.aSegmentThatHasLeftWithItsInitializationGetsNoOther`, which expected 404 from a restarted gateway, and now expects the segment at its listed URL.

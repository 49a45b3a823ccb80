# Two live representations shared one track

**Found by** a model tester of clients and publishing.

**Showed:** English subtitles played as French, after both had begun with the same empty segment at one path.

**Cause:** Equal first bytes were taken for the title's other manifest listing the same rendition.

**Fix:** A rendition never shares the track of another in its own manifest, in HLS as in DASH.

**Test:** `LiveCdnTest.representationsThatBeginWithTheSameBytesAtOnePathKeepTheirOwn`.

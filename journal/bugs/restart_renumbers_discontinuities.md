# An encoder's restart renumbered discontinuities, and hls.js stopped for good

**Found by** a model tester of clients and publishing. A model tester of the fixes to publishing had suspected the same root.

**How it showed.** ffmpeg with `append_list`, and nginx-rtmp, write a discontinuity but no `EXT-X-DISCONTINUITY-SEQUENCE`. Segments had number 0 once the tag had slid out, and 1 after the next restart.

**Cause.** Until it spliced, `LiveWindow` sent the encoder's text, while its own entries kept counting.

**Fix.** It splices as soon as the encoder's text gives a segment another number than it had. Taking on the encoder's count instead would have changed the numbers of those who saw the tag.

**Test.** `LiveAdsTest.aSegmentKeepsItsDiscontinuityNumber...`, seen to fail first.

**Cost.** Such a playlist is rewritten from then on, and has the count that its source lacks: [fallback_has_other_discontinuity_count](fallback_has_other_discontinuity_count.md).

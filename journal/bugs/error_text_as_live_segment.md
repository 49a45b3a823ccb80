# An error text was published as a live segment without a media extension

**Found by** a model tester of titles and origins, as what [the fix for video](known_error_text_published.md) left.

**How it showed.** With no master playlist, or in a rendition of another camera, "Try again later" with status 200 reached players as a segment.

**Cause.** Live, only rungs and audio groups counted as sound or video.

**Fix.** As on demand, every rendition does, unless its manifest says that it is something else. WebVTT passes in any case.

**Test.** `LiveCdnTest.anErrorTextIsNoSegmentOfALonePlaylistWhoseNamesHaveNoExtension` and `anErrorTextIsNoSegmentOfAnotherCamera`, seen to fail first.

**Cost.** In a lone playlist of subtitles whose names have no extension, a segment that does not begin with `WEBVTT` becomes a gap.

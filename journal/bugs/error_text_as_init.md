# An error text was published as an initialisation segment

**Found by** a model tester of publishing.

**How it showed.** A source answered 200 with `Service temporarily unavailable` or a JSON error for `film.dash`. `publish` exited with 0, and the rendition could not start. The same text for `film.mp4` was refused.

**Cause.** On demand, only a rendition's media segments counted as sound or video. An initialisation segment was judged by its extension, and without a known one might be anything.

**Fix.** A rendition names its initialisation segments, and they are judged as its media segments are, also those of subtitles. Side files such as session data are not. Nothing that is published changes, so editions stay. No try failed.

**Tests.** `SourceBytesTest.anErrorTextIsNoInitialization`, for HLS and DASH, seen to fail without the fix. `aHeaderOfSubtitlesNeedsNoExtension` guards the other side.

**Cost.** A fetched initialisation segment of sound or video that is empty now refuses the package under any name.

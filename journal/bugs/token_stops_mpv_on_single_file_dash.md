# With a token, ffmpeg and mpv could not open a DASH title of single files

**Found by** a model tester of the gateway.

**How it showed.** "unterminated entity reference", and no picture.

**Cause.** ffmpeg parses a `BaseURL`'s text as XML a second time, and the gateway had joined the token and the edition there with `&amp;`.

**Fix.** For those two players, pairs in an element's text are joined by `;hearthcast;`, which the gateway reads as `&`. Escaping twice would break with an ffmpeg that has mended the fault.

**Test.** `DashTest.ffmpegPlaysSingleFilesWithAToken`.

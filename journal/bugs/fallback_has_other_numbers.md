# After a channel had skipped segments, the fallback stopped hls.js for good

**Fixed for an encoder that skips ahead.** It is open where the encoder goes back a few numbers, or skips them while its publisher is restarted too.

**Found by** a model tester of clients and publishing.

**How it showed.** An encoder that numbers by the clock was away for two segments. The gateway then called `i22.ts` number 20, and the CDN 22. At the next redirect to the fallback, hls.js gave a fatal `media sequence mismatch`.

**Cause.** `LiveWindow` numbered on without a hole, so the two windows had one number for two files.

**Fix.** Up to 31 skipped numbers are listed as gaps of a millisecond, so the encoder's numbers stay.
Not redirecting a renumbered playlist was considered. It would leave every player without the fallback, where only hls.js minds, and a player that was redirected later would still meet the mismatch on its way back.

**Test.** `LiveAdsTest.anEncoderThatSkipsAFewNumbersKeepsItsOwnInEveryRung`; its form for one rung was seen to fail first.

hls.js, Shaka Player and ffmpeg each played through 2 and 20 such gaps. ffmpeg did not at first: it gives up a playlist with a name that has no extension of media. So every gap's made-up name now has one, which also mends those of refused segments.

**Cost.** A player that does not know `EXT-X-GAP` gets a 404 for each skipped number. A package on demand whose gaps had tokens gets one new edition.

**Left.** Numbers cannot go back, so an encoder that repeats a few leaves the gateway that many ahead. `anEncoderThatGoesBackAFewNumbers...` is expected to fail.
By reading, the gateway's own numbering across editions leaves the same kind of offset.

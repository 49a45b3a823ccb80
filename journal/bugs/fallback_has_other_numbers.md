# After a channel had skipped segments, the fallback stopped hls.js for good

**Found by** a model tester of clients and publishing.

**How it showed.** An encoder that numbers by the clock was away for two segments. The gateway then called `i22.ts` number 20, and the CDN 22. At the next redirect to the fallback, hls.js gave a fatal `media sequence mismatch`.

**Cause.** `LiveWindow` numbered on without a hole, so the two windows had one number for two files.

**Fix.** Up to 31 skipped numbers are listed as gaps of a millisecond, so the encoder's numbers stay.
Not redirecting a renumbered playlist was considered. It would leave every player without the fallback, where only hls.js minds, and a player that was redirected later would still meet the mismatch on its way back.

**Test.** `LiveAdsTest.anEncoderThatSkipsAFewNumbersKeepsItsOwnInEveryRung`; its form for one rung was seen to fail first.

hls.js, Shaka Player and ffmpeg each played through 2 and 20 such gaps. ffmpeg did not at first: it gives up a playlist with a name that has no extension of media. So every gap's made-up name now has one, which also mends those of refused segments.

**Cost.** A player that does not know `EXT-X-GAP` gets a 404 for each skipped number. A package on demand whose gaps had tokens gets one new edition.

**An encoder that goes back (K35)** by less than a window left the gateway that many ahead, since numbers cannot go back. The same gaps now put it two windows ahead, so that the two share no number.
`anEncoderThatGoesBackAFewNumbers...` was expected to fail, and passes now that it sets a fallback. A later skip of the encoder's past those numbers brings them level again.

**A failed try.** The first form gave such gaps to every channel, and also when a URL failed over to a twin encoder with a full window, as a model tester read. Now the title must have a fallback, and the newest number must have gone back: `aTwinEncoderWithAFullWindowGetsNoGaps`.

**Left.** No gaps are added for a restart from 0 or 1 within a channel's first window, for another encoder with nearly the same numbers, or where it would take over 31. Players that do not know gaps would pay for them, even if the fallback were never used.

**A second attempt** began by making gaps harmless, so that every such restart could get them. That [worked for VLC](vlc_quits_at_gap.md). But Video.js 8 has no code for `EXT-X-GAP` and takes an empty segment for an error, by its source; it was not run.
It would pay at each takeover for what hls.js meets only when it is also cut off, so the gaps were not widened. What remains is for the gateway to read and renumber the fallback's playlist, which was not built. `LiveAdsTest.norDoesATwinEncoderThatTakesOver` is expected to fail.

## Details, as of 0.6.0

Gaps are added where an encoder goes back by less than a window, but not to its start. VLC does not know gaps, which is why it gets 204.

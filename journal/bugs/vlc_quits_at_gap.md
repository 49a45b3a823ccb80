# VLC quit at a gap

**Found** as a cost of [gaps of no duration](fallback_has_other_numbers.md), and listed in the README.

**Cause.** VLC 3 does not know `EXT-X-GAP`, asks for the file, and takes a 404 for the end.

**Tried,** from a scripted web server: 12 such gaps and a discontinuity in a live playlist, for 36 s, once each.

| Answer | Frames, clear TS | With AES-128 |
|---|--:|--:|
| No gaps | 256 | 258 |
| 404 | 98, and quit | 98, and quit |
| 200, empty | 254 | 256 |
| 204 | 257 | 260 |
| A null packet | 256 | 258 |

With fragmented MP4, VLC quit at the discontinuity even without gaps.

**Fix.** The gateway answers VLC with 204 for any listed gap. Other players keep the 404.

**Test.** `LiveAdsTest.anEncoderThatSkipsAFewNumbersKeepsItsOwnInEveryRung`, seen to fail first.

**Left,** by one run of a model tester. VLC still quits at a gap near the start of live fragmented MP4, at an encoder's own gap at the live edge, and at one that has left the playlist before it asks.

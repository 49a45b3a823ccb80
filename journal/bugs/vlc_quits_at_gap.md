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

**It still quit** in live fMP4, and at an encoder's own gap at the edge. Those were two other things, as a scripted web server showed, once each, in 32 s of live fMP4:

| Playlist and answer | Frames |
|---|--:|
| Nothing amiss | 319 |
| Three gaps of no duration, listed together with the next segment | 319 |
| A discontinuity, with or without gaps, or with the map stated again | 143, and quit |
| The same, with the initialisation before the next segment's bytes | 320 to 327 |
| A gap that is the last entry for a while, of any duration, answered by 204, a `free` box or the initialisation | 153, and quit |
| The same gap, listed only once a segment follows it | 298 |

The first guess, that a gap had to take no time, was wrong.

**Fix.** `VlcPlaylist` does the last of each, and the segment gets a URL of its own, so that no name has two contents. `tools/known-issues/fixed/vlc_quits_at_gaps.py` then held, in one run. `AutoStreamTest` has both.

**Left.** A discontinuity in fMP4 that is encrypted or in byte ranges, and a gap that has left the playlist before VLC asks. VLC quits at those from any server.

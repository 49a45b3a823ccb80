# hls.js stayed frozen after an outage longer than the encoder's window

**Found by** a model tester of clients and publishing: [players_freeze_after_outage](players_freeze_after_outage.md).

**How it showed.** The only origin was down for 45 s while ffmpeg ran on, with a ladder of separate sound and no dates. In Chromium, six players of hls.js 1.7.5 on three such channels all stood still until the encoders were restarted, a minute later.

**Cause.** The publisher went straight to the encoder's new window, so a reload had no segment in common with the one before. hls.js then estimates where the playlist starts, in `mergeDetails`.
For sound, `onAudioTrackLoaded` adds the pictures' start to that once more, unless a date, a discontinuity in both or a segment that it has loaded fixes the place. Its log had the pictures at 80 s and the sound at 160, then 240 and 320. So it never loads sound again, which would end that.

**Fix.** If an undated run begins with so many segments that fewer than three of the last run's would stay, nothing slides out for 30 s, or three segments if they take longer (`LiveWindow`). Then the window is the encoder's again.
No segment gets another number than before, so the [fallback's numbers](fallback_has_other_numbers.md) stand as they did. Dated playlists, and an encoder that restarts from one segment, are published as before.

**On the real programs,** in one run with the origin killed and one with the publishers paused, eight players of hls.js and four of ffmpeg played before that outage, 20 and 42 s after it, and after the encoders' restart. The channels had segments of 1, 2 and 4 s, in MPEG-TS and fMP4, and one had dates.
Four of the eight were allowed more retries than hls.js's default. No fallback was set, and Shaka Player was not tried.

**Tests.** `LiveAdsTest.anUndatedPlaylistKeepsASegmentInCommonThroughAnOutage` and `picturesAndSoundKeepTheirNumbersThroughAnOutageAndThenSlideAgain`, seen to fail first.
The encoder of `aMapKeepsItsOwnKeyAfterARestart` returns with a full window, so that test now makes the same check 20 s later, once the old run has left.

**Failed try.** The first form held a playlist that had no segment yet, and threw. Two existing tests showed it.

**Cost.** For those 30 s the playlist is longer, by 128 segments at most. A player that had stalled plays on from the start of the new run, and so is up to a window behind the edge. After an encoder has gone back a few numbers, the longer window has more numbers that the fallback uses for other files.

**Left.**

- The fault in hls.js remains, and needs no seam. A player that falls out of the window by itself meets it too: one did, at a load of 300 and with a window of 6 s. By reading, so does one whose own home is cut off for longer than the window. Dates prevent it.
- With no fallback, a player that asks for a listed segment which its home has not got gives up after hls.js's own retries, about 50 s, with a fatal `fragLoadTimeOut`. Both players of the dated channel did, in the run before the fix.

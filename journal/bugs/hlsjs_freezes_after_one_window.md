# hls.js froze after a publisher's stall of about one window (K104, K143)

**Found by** a model tester of the players' fixes. It is what [the fix for longer outages](hlsjs_freezes_after_origin_outage.md) left, and no regression.

**How it showed.** A publisher was paused for 10 to 10.5 s, with five segments of 2 s, separate sound and no dates. Five players of six froze, in 5 of 12 stalls. None did in 24 stalls of 6 s.

**Cause.** `LiveWindow` keeps old segments only if the publisher has missed one. If it returns just in time, one update replaces the whole window.

**Fix.** A ladder with separate sound, whose encoder dates no playlist, now gets dates (`LiveDates`). That also covers a player which falls a window behind by itself. They are added up from the exact durations,
and corrected by the segments' timestamps where those can be read, so sound and pictures do not drift apart. The dates after a leap come from the same code, and no longer stop after five minutes.
Any undated playlist also keeps its old segments for 30 s when one update would leave at most one of them.

Dating every playlist was not built: the manual promises playlists as they were written, and only separate sound needs it.

**Tests.** `LiveDatesTest`, and `LiveAdsTest.anUndatedPlaylistKeepsASegmentInCommonThroughAStallOfOneWindow`, which was expected to fail.

**Cost.** 50 bytes a segment in such a playlist and its index; beyond 256 segments only every sixteenth is dated. The dates are those of publishing, to within a few segments.

**On the real programs,** in one run, hls.js and Shaka Player each played ffmpeg's undated ladders of MPEG-TS and of fMP4 on through publishers' stalls of 10.2 and 25 s, and an encoder's restart. The dates of sound and pictures were within 22 ms.

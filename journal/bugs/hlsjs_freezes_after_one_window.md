# hls.js freezes after a publisher's stall of about one window

**Open.** **Found by** a model tester of the players' fixes. It is what [the fix for longer outages](hlsjs_freezes_after_origin_outage.md) left, and no regression.

**How it showed.** A publisher was paused for 10 to 10.5 s, with five segments of 2 s, separate sound and no dates. Five players of six froze, in 5 of 12 stalls. None did in 24 stalls of 6 s.

**Cause.** `LiveWindow` keeps old segments only if the publisher has missed one. If it returns just in time, one update replaces the whole window.

**An idea.** Keep them whenever an update takes nearly a window of undated segments. It was found too late for a fix to be tested again, so none was tried.

**Test.** `LiveAdsTest.anUndatedPlaylistKeepsASegmentInCommonThroughAStallOfOneWindow` is expected to fail. It shows the playlist, and runs no player.

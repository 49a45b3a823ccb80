# dash.js stayed frozen after an outage through which the encoder ran

**Found by** a model tester of clients and publishing, who also found that [hls.js froze](hlsjs_freezes_after_origin_outage.md).

**How it showed.** The only origin was down for 45 s, or the publisher paused, which is longer than the encoder's window. Some dash.js 5.2.1 players sought to the new window and stayed there until reloaded:
five of twelve, when it was repeated on a cluster.

**Cause.** The publisher's first MPD after the outage adds only a segment that it had taken before. `Standstill` took that for the outage's end, and sent it with the shallow window, which starts after every segment in it.
That makes dash.js [set its clock back for good](long_outage_freezes_dashjs.md). The MPD lasted half a second, so only some players saw it.

The first guess was the hole within the period. It is harmless: on a mock server, twelve players of twelve crossed it, and eight of eight froze if such an MPD came first.

**Fix.** Players keep the MPD of the standstill until the channel is less than half a window behind where it would have been. One that stays behind is shown once it has run for half a window, or 30 s.

**Failed try.** Showing the late segments under the deep window. dash.js went on, but two Shaka Players of three froze. So did dash.js on the mock, if it met a new period that way.

**Tests.** `ShownMpdTest.segmentsFromBeforeAnOutageDoNotEndIt` and `aChannelThatStaysBehindAfterAnOutage...`, both seen to fail without the fix.
They replace `aHoleThatAnOutageLeavesLiesBetweenPeriods`, which was expected to fail and asked for the first guess's remedy.
On a cluster, with Chromium, all 24 dash.js players and 18 Shaka Players went on after 45 s without the origin, the publisher or the encoder. The encoders were ffmpeg and Shaka Packager, with windows of 12 and 20 s.

**Cost.** Players miss the late segments. A channel whose timeline goes on from where it stopped comes back that much later.

**Left.** On the mock, Shaka Player did not follow such a timeline after 44 s of standstill, with or without the fix. No real encoder was tried that way.

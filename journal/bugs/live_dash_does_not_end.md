# ffmpeg, and Shaka Player after a restart, missed the end of live DASH (K109)

**Found by** reading, and seen once each by model testers of players.

| Player | Cause | Fix | Test in `ChannelPlayerTest` |
|---|---|---|---|
| ffmpeg, mpv | An MPD that was once dynamic stays live for them, and they try again after any error. From nginx they do not exit either. | A segment past the end gets 204. They take a segment with no content for the end of the input. | `ffmpegIsStoppedAtAnMpdsEndBySegmentsWithNoContent` |
| Shaka Player | It needs [the end in two steps](shaka_never_ends_live_dash.md), and a restarted gateway no longer knew the MPD as it ran. | The last index notes its root element. | `anMpdEndsInTwoStepsThoughItsBoxRestartsAcrossTheEnd` |

In one run on real processes, ffmpeg and mpv showed all 700 pictures and exited with 0. Shaka Player and dash.js ended, both at a box that stayed up and at one that was killed across the end; dash.js had been given more retries.
VLC did not exit, at the gateway or from nginx.

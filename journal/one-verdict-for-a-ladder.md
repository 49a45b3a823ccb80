# One verdict for a ladder, from every segment

**Problem.** Automatic streams are on by default, and [three](bugs/unsampled_rungs_are_mixed.md) [cases](bugs/auto_stream_drops_pictures.md) [showed](bugs/shaka_breaks_on_leaving_auto_stream.md) them playing worse than the published ladder.

| Question | Chosen | Rejected |
|---|---|---|
| When to read segments on demand | Before the upload, 128 KiB of each, and 2 MiB if that shows no framing. The first misfit ends it. | During the upload, which would cost no request. But the verdict is in the index, which decides whether there is anything to upload. |
| How to compare live | Once, as each segment is placed, with a checksum of the first rung's framing at that sequence | Pair by pair at every index, as before. That reached back 32 segments, and over a whole window would cost each index its length. |
| How near sound must start | Exactly | Within a frame, which would click at each change |
| Titles of 0.5.0 | They keep their verdict until they are published again, which makes a new edition only if it changes. | Distrusting them all. Every ladder would lose its stream, and regain it only by a new edition with cold caches. |

## Beside nginx

Two rungs of 24 s and 240 pictures, two of whose top segments are too large for the line to the origin. One run, at a load of about 300 on 32 cores. Pictures from nginx, and through the gateway:

| Ladder | Automatic | hls.js | Shaka Player | mpv | GStreamer |
|---|---|---|---|---|---|
| MPEG-TS | Yes | 240, 240 | 244, 244 | 240, 240 | 240, 240 |
| fMP4 | Yes | 240, 240 | 240, 240 | 240, 240 | 240, 240 |
| fMP4, cut by time | No | 240, 240 | 240, 240 | 240, 240 | 240, 240 |
| fMP4, open GOP | No | 240, 240 | Its decoder failed on both | 240, 240 | 240, 240 |
| fMP4, lower rung in stereo | No | 240, 240 | 240, 240 | 240, 240 | 240, 240 |

mpv and GStreamer gave 24.0 s of sound each time.

VLC could not be judged there: its file output begins anew at each change of size, and it gave up on the padded fMP4 from nginx too. In a second run, with rungs of one size, separate sound and only the MPEG-TS padded, it gave 23.9 to 24.0 s of sound everywhere.
It showed 238 and 235 pictures in MPEG-TS. In fMP4, where it is never given an automatic stream, it showed 239 and 218, and 239 and 224 when cut by time. That loss was not traced.

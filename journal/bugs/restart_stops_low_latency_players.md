# An encoder's restart stopped low-latency players

**Found by** a model tester, who killed ffmpeg in the middle of a segment under real players. With 0.4.0's publisher they played on.

| How it showed | Cause | Fix |
|---|---|---|
| hls.js stopped for good, with "discontinuity sequence mismatch". | Its playlist had parts under a number that the new run's first segment then took. | Once parts stop, a plain reload leaves them out. hls.js makes one when its blocking reload times out, and then came through 12 restarts of 12. |
| dash.js and Shaka Player stood still for 11 to 12 s. | The MPD had named a segment that was never finished. Each new try got the same chunks and a dropped connection. | A new try gets 204, and they stood still for 2 s at most. One for a replaced edition is answered from the next. |

**Failed tries.**

- The publisher kept the number for the old run, as a gap of 1 ms. That is what HLS asks, and hls.js always played on. But Shaka Player stopped at the gap in two of some 30 restarts, with error 1011.
- MediaMTX begins a new window with six gaps, and dates only its last two segments. Leaving those gaps out, and keeping the first segment's date, showed no clear gain.
- Ending the chunked answer properly played as well as 204, but a short segment then looks whole.

**The number** is now kept. The publisher still has the unfinished segment's parts, and lists them as a short, whole segment before the discontinuity. Rungs that had no part yet leave its place on their tracks free, so the ladder stays in step.

**Left.** Another publisher lacks those parts. After a takeover on another run the number still names two things, so hls.js can stop if the new run is listed before its reload times out, which takes three parts or 0.8 target durations.
Behind MediaMTX, with a restart every 10 s on a loaded machine, Shaka Player stood still from the third until the run ended 13 to 16 s later.

**Tests.** `LowLatencyHlsTest`, `LowLatencyDashTest`.

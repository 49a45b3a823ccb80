# Low latency at the gateway

This is the first build, in 115c91e9, with its rig and its figures. [parts.md](parts.md#on-real-processes) says what is other now.

## Problem

A low-latency source that plays 1.8 to 2.5 s behind from its own server played 7.4 to 8.8 s behind from a gateway, which served only whole segments. Once [parts are published](publishing-parts.md),
the gateway has to offer them to players, although an index comes only once a segment. The mark was 3.5 s with no stall in five minutes.

All figures are from `tools/low-latency`: hls.js 1.7.5, Shaka Player 5.3.8 and dash.js 5.2.1 with default settings, parts of 0.5 s, and rungs of 0.4, 1.2 and 3 Mbps.
The delay is read from a bar code in the picture, so it does not rest on a player's word. Nearly every figure is one run.

## Decision

The index's playlists stay as they were, and the gateway writes every low-latency line. It follows the growing segment's parts by their headers, and lists a part once it has it.
A segment's end comes only from the index, since that has its name, and hls.js stops if a number's URI changes.

The floor is the hold-back, 1.5 s, plus a part's delivery, 0.3 s at the median. hls.js and Shaka Player add whatever time passes between their first playlist and their first picture, and never win it back.

## What was tried

| Change | Before | After |
|---|---|---|
| An automatic stream's part has an initialisation only if it is independent. Browsers drop all up to the next key frame after one. | 12 to 26 stalls in 30 s | None |
| A first playlist waits until the starting segment is in hand, and then for a fresh part. The rig got lighter at the same time, so this is not its gain alone. | hls.js 3.4 to 3.5 s | 2.0 to 2.4 s, and 3.1 s in a cold home |
| A browser's first playlist has no hint, which Shaka Player counts as published; and 0.25 s more hold-back | Shaka 1.4 to 2.2 s behind, with as little as 0.25 s in hand | See the results |
| An MPD's reload waits if a segment is about to begin, since dash.js reloads only once a second | 0.6 s in hand at 3.0 s | 1.8 s at 2.76 s |
| `Latency` has no `target`, which Shaka Player adds to `suggestedPresentationDelay`. A first MPD's offset is its true age, since Shaka sets its clock by that. | Drifted to 5.5 s | 3.1 s |
| `CMSD-Dynamic` gives a throughput, and only with the picture, since the last header counts | Shaka's DASH on the top rung 1% of the time, from the source | 100% |
| A playlist that has leapt repeats older parts | Shaka stood for 26 s after a 10 s outage | 3 s |

**Changing rung in mid-segment lost.** The model in which relays were designed assumes it. It was built, and is in the parent of 2ee5ff9b: the late part is replaced by the lowest rung's initialisation and all its parts so far.
Against a server that did this in every other segment, hls.js played on if the part came at once, and stood 1.6 s if it came 1.6 s late. Shaka Player froze for 4 s, four times in 40 s, however prompt it was.

**A wrong guess:** that a segment which is followed a second time may choose its rung again. Shaka Player died of a decoding error. The rung is now fixed, and a gateway that has forgotten it answers 404.
Another decoding error was put down to Shaka's leaving an automatic stream for the top rung, whose initialisation had the same URI. The URIs now differ; that cause was not confirmed by itself.

**Work grew with failure.** With the machine full, scripted players fell 8 to 20 s behind and stayed there. Each late part was asked for after the one before, and so waited its full time for an origin.
A slow part was replaced by its whole segment, which is four times the size and starts reading ahead. A player that had fallen behind still had the top rung fetched at the edge, for its playlist. All three were changed together.

**The rig is a bottleneck.** Thirty homes, four browsers and four scripts take more than five cores. The results have two of each. A playing home spent much of its time in full collections, about one a second.

## Results

Thirty homes behind port-restricted routers, 40 ms apart, with 20 Mbps up. Four homes played HLS, or two DASH, and an announced audience of 60 made the others relay. Each is five minutes, from 15 to 20 s after tuning in.

| | Behind: median, most | Stalls |
|---|--:|--:|
| hls.js | 2.37, 2.38 s | 0 |
| Shaka Player, HLS | 2.45, 2.49 s | 0 |
| dash.js | 2.76, 3.42 s | 0 |
| Shaka Player, DASH | 3.28, 3.31 s | 0 |

All played the top rung, and over 99% of the bytes came from peers. **Not every start meets the mark:** three later ones gave hls.js 2.3, 2.35 and 3.6 s, and Shaka Player 3.5, 2.8 and 3.7 s. dash.js began at 4.1 s and caught up.

| Fault | DASH | HLS, announced for 200 |
|---|---|---|
| A root, or a relay of level 1, is killed. No deeper one was found. | No stall | No stall |
| Either of two origins is killed | No stall | No stall |
| Either of two schedulers is killed | No stall | At the first, hls.js stood 2.6 s and Shaka Player 1.2 s. Not traced. |
| The publisher freezes for 10 s | Not run | Both play on, 14.5 s behind (announced for 60) |

In the HLS runs two scripts compared every part with the source's. None was wrong, and no request took over 6.5 s. After a stall those scripts stayed 7 s behind. A rung counted as late whenever the lowest was followed in its place,
so a player that was behind was paced. That is fixed, but was not run again on real processes.

An ad stitcher's playlists played in hls.js and Shaka Player for 60 s without an error. A script that asked for each segment as soon as the packager listed it got 20 of 20.

## What is left

- **Steering down is slow.** When the line fell to 2 Mbps, both HLS players stood for about 30 s of the next 40, though they reached the lowest rung. Even that then came slowly, so something else filled the line.
  Both homes had been made relays during the run, which is the first suspect. Shaka Player then got 404s for parts that were over ten segments old. When all uplinks and the cap were cut, pictures stood for 0 to 13 s.
  A segment that has begun has to be finished on its rung, so some stall is certain. hls.js and Shaka Player then stay that much later.
- **The home's own relaying fills that line.** With six homes and lines of 2 Mbps for 40 s, one run each, hls.js and Shaka Player fell 39 and 38 s further behind, and each line carried 10.3 MB, all that it could.
  With `--slots 0` in those two homes they lost 6.5 and 0 s, and the lines carried 5.7 and 5.2 MB. From the source's own server they lost 6.5 and 33 s, though there too the boxes may have been relaying.
  A box does not give up a relay when its household's player starves, and a shard does not know its downlink. Having it do so was not built: in an outage all players are late, and relays must not then quit together.
- Without `CLOSED-CAPTIONS` in the top playlist, Shaka Player first reads three old segments, and played 3.2 to 6.1 s behind. The rig's source states `NONE`.
- While a full segment awaits its index, and in a browser's first playlist, there is no preload hint, though the specification's profile for servers asks for one.
- There are no delta updates, so a long window is sent whole for every part. ExoPlayer and Apple's players have not been tried.

## Details, as of 0.7.0

| Source | What is read |
|---|---|
| LL-HLS, by URL or in a folder | Parts as files or byte ranges, with blocking reloads if offered |
| CMAF DASH with a `SegmentTemplate`, and `availabilityTimeComplete="false"` or an `availabilityTimeOffset` | Chunked answers, or local files as they grow, in place or as `NAME.tmp`. Short chunks are gathered into parts of about 0.5 s. |

| When | Then |
|---|---|
| An HLS encoder restarts in mid-segment, or a standby takes over on another | The parts so far become a short segment, so that their number names nothing else. If origins no longer have them, a gap. |
| Blocking reload | Held until it has `_HLS_msn` and `_HLS_part`, or for three target durations or 7 s. 400 if those are malformed or too far ahead. |
| Part | Held until it is published, and 404 if it never is. One that is lost or old is cut from its segment. |
| MPD | Given a `ServiceDescription`, and a delay of three parts and 1.25 s. A segment is named once it has begun. |
| Growing DASH segment | Sent in verified chunks, and ended once the index confirms them. If its file differs or never comes, the connection is dropped, and a further try gets that file, or 204. |

**DASH is later.** In short runs at loads of 85 to 260, dash.js and Shaka Player were 3.0 and 3.1 s behind in homes that had played before, and began 3.2 to 5.4 s behind in homes that had just booted. From nginx both were 2.0 s behind.
A restart of the encoder, or a takeover on another, stops them for up to 6 s, and they catch up within a minute.

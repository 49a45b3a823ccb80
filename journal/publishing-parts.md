# Publishing parts

This is the first build, in 115c91e9, with its figures. [parts.md](parts.md#on-real-processes) says what is other now.

## Problem

A source that plays 2 s behind from nginx played 8.7 s behind through us. Nothing could be signed before a segment ended, and an upload waited for an fsync and up to 1 s for the other keepers.

## Choices

The options that lost were set aside by reasoning, not built.

| Question | Chosen | Instead of |
|---|---|---|
| What a part is | An ordinary signed object, whose content begins with a `PartHeader` of 12 bytes. Transport, leases and caches carry it unchanged. | A manifest kind of 188 bytes under the segment's key. It takes 3 kbps a stripe, not 10, and an eighth of the leases, but every layer would need open-ended transfers. |
| Where part tracks are | Unlisted, at 128 plus the segment track, derived from `Track.partMs` | Listed tracks, which everything that scans a title's tracks would take for renditions. The price: no parts beyond 126 tracks. |
| Who reads them | A thread for each rendition, beside the publisher, which tells it only what it has taken | The publisher's own loop, which waits for origins' disks. Or building segments from parts, which halves the reading but lets a bad part into the record, and leaves nothing to check parts against. |
| Their way to the keepers | To one, which passes them on without waiting. After 80 ms, or twice the slowest recent upload, also to the next. | To all three, which makes the uplink four times the bitrate, not two. |
| Keeping a standby off used keys | Each stored index allows 64 more numbers, and a standby starts beyond them all | Asking origins, which forget parts, and cannot stop a paused publisher from signing. A mark in the index, which a publisher without parts would drop. The price: numbers jump at a takeover. |
| Rungs with unequal numbers of parts | The first to begin a segment fixes its number, and the others fill up | A fixed stride for each segment, which leaves holes in every one |
| A part that is lost | If the parts so far begin the whole segment, its rest is the last part | Breaking off at once, which aborts every chunked answer |
| New tags before a segment | That segment has no parts | Tags in its first part. They name keys and maps that only an index can place, and must be cleaned of tokens. So players at the edge wait for about one segment at each discontinuity. |
| AES-128 | No parts | Ranges of one CBC stream need the block before them, and separately encrypted parts do not add up to the segment. |

## Results

Real processes on loopback: control, three origins, two schedulers, the packager and the publisher shared three cores of a machine whose load was 60 to 85. Segments were 2 s and parts 0.5 s, at up to 3 Mbps.
One run each, of 30 s after a minute's warming. Times are milliseconds, at the median / 99th percentile. "Read" counts from when a reference reader had the part, which for a folder looked every 2 ms.

| Source | Read | Signed | Uploaded and verified | Servable at the first keeper |
|---|--:|--:|--:|--:|
| MediaMTX 1.17.1, LL-HLS | 3 / 9 | 1 / 5 | 7 / 20 | 11 / 26 |
| ffmpeg's growing files, a chunk a frame | 1 / 9 | 1 / 6 | 7 / 30 | 10 / 34 |
| ffmpeg's chunks as LL-HLS, from a Python server | 6 / 24 | 1 / 8 | 7 / 28 | 15 / 38 |
| The same as chunked DASH | 3 / 37 | 1 / 5 | 6 / 23 | 13 / 43 |

A probe waited at each keeper with the request of an origin that reads through. In most runs it had the part after 14 to 37 ms at the median, and 44 to 110 at the 99th percentile; the worst, on cold JVMs, had 53 / 120.
Shaka Packager's files took 12 / 66, since only the next file shows that one has ended. The index was written 10 to 150 ms after a segment's last part, at the median. Every segment that an index stated in parts, and that the probe had seen whole, equalled them.

The floor is about 2 ms of hashing and signing, and half a round trip for each of: source to publisher, to the first keeper, to the others. Reading through adds a whole one, and so does LL-HLS without hints.
The kernel had no `netem`, so those are counted and not measured. What is left is small beside the part's own 500 ms.

| Fault | Longest wait between a rendition's parts at a healthy keeper (0.55 s when calm) |
|---|--:|
| The keeper that takes uploads is frozen for 8 s | 0.67 s |
| It is killed | 0.53 s |
| Another keeper is frozen for 8 s | 0.55 s |
| The publisher is frozen, and a standby takes over | 3.5 s |
| ffmpeg restarts after 1 s | 3.4 s |
| MediaMTX's encoder does | 5.5 s |

## What went wrong

- **A chunked file looks whole after every chunk.** Shaka Packager writes in place, and the clock may list a file before it is finished, so the publisher could take part of one. `GrowthWatch` waits for the next file. Its first form would have delayed, by a segment, every file that a WebDAV server puts there whole.
- **Parts would starve whole segments on a thin line,** since they have a connection for each rung and segments have one. `PartHealth` rests them when segments pile up. A ladder of 4.7 Mbps on an uplink of 7 (`htb`, one origin) had up to 12 s between indexes, and was steady in whole segments after 54 s. Also cancelling every rung's reader at a second slow upload gave 15 s and 41 s, and was dropped as no clear gain; in that run the next try cost a gap of 7.6 s. On 20 Mbps parts took 104 / 297 ms, which is the time that they need on the line.
- That still left gaps of 11.8 s, since each rung rested in its own time and then sent what it had queued. Holding a segment's parts until the one before is uploaded gave 11.3 s by itself, though the gaps before it shrank from 5.8 s to 4. Also resting all rungs together, and dropping their queues, gave 5.9 s, and 4.1 s at the next try. One run each, as a home's playlist showed them.
- ffmpeg with a `SegmentTimeline` states no `availabilityTimeOffset`, so `availabilityTimeComplete` has to be enough.
- Homes of 0.4.0 were expected to play such a channel in whole segments. They play nothing from a publisher with [nonces](nonces.md).

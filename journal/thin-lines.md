# Playing whatever the line can carry

## Problem

On a steady line of 1.6 times a film's rate, the second segment got 503 in 3 of 3 homes, and VLC took that for the end. With 10 s segments at
1.2 times the rate, mpv showed no frame at all. Both played everything from nginx on the same line.

## What the traces showed

The guess was that keeping a request's chunks, and redirecting desktop players, would do. mpv then played, but stalled 11 s where nginx stalled 3.5.
A log of every range gave three more causes.

| Cause | Seen as | Remedy |
|---|---|---|
| A sample of 40 ms holds one or two TLS records of 16 KiB | A line of 150 KB/s read as 400 to 650 KB/s, so three segments shared it, and were hung up and dialled again ten times a second | A reading spans 48 KiB or 1 s. A line that a segment half fills carries one at a time. |
| A patient request's due time slides, and those of the segments after it did not | The awaited segment stood aside for 10 s while the next was read ahead | They slide with it, and an overdue request has the line. |
| Only bytes in order were counted | A box seemed silent behind a loss, then twice as fast as the line. More boxes were called in, and overflowed its queue. | Bytes count as they arrive. An overdue request on a full line takes no more sources. |

The simulator moves bytes as a fluid, so it had shown none of them.

## Results

A film of 1 Mbps, a 20 ms round trip and a 100 ms queue. One run each, on three cores of a busy machine. Start, then stalls, in seconds.

| From the origin, 1.15 times the rate | Through the gateway | nginx |
|---|---|---|
| VLC, 4 s segments | 3.8, 0.2 | 0.6, 0 |
| VLC, 10 s | 9.7, 0 | 0.8, 0 |
| mpv, 10 s | 18.8, 0 | 1.1, 5.0 |

A start costs one segment's download, since nothing goes out unverified. mpv opens the second segment before it reads the first, and so pays two.

| From boxes, 1.2 times the rate, VLC | 1 s segments | 4 s | 10 s |
|---|---|---|---|
| Bytes in order only | | | 16.3, 4.2 |
| Bytes as they arrive | 2.3, 0 | 5.8, 3.6 | 14.0, 0.4 |
| And no more sources on a line that is known to be full | 1.9, 2.5 | 5.7, 1.0 | 14.0, 0.4 |
| And none on any line that seems full | 1.9, 0.9 | 4.1, 1.9 | 10.2, 1.2 |

Nine homes shared four boxes there, so full slots account for some of it. The last row would leave a home on a fast line with one slow box for
good. The third made simulated homes of 5.7 Mbps refuse 34 in 100,000 in place of 3, so it applies only to overdue requests, which the simulator's
viewers never have. That narrower rule was not measured again.

## The length of a reading

`slow-lines` at a tenth of its size, refused and downgraded in 100,000, where one request is 2.6:

| Reading | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Each sample, and no limit of one segment | 0, 708 | 2.6, 740 | 2.6, 779 | 2.6, 675 |
| 64 KiB (477f11ed) | 2.6, 572 | 2.6, 646 | 0, 696 | 0, 682 |
| 48 KiB | 0, 656 | 0, 735 | | |
| 128 KiB (83be5030) | 2.6, 4,220 | | | |

At 64 KiB one case of `OverloadTest` refused 17.3% against a limit of 16.7%. That case has two outcomes, near 13% and near 18%, and a change of 0.01 in its
overload flips it with or without readings: sampling as before gives 19.1% at 1.19. At 48 KiB, three TLS records, each of its pieces is a reading as it was before,
and its figures are the old ones exactly. The real players above ran with 128 KiB.

## Options not built

- Always giving a fetch 20 s would also keep its chunks. But a request would then end before its fetch had a reason to give, and one that a
  player had left would hold the line.
- Sending chunks as they are verified would start as soon as nginx does, but a fetch that then failed would be a broken 200.
- A smaller window from the holder would stop a box's first burst at 10 Mbps from overflowing a thin line.

## Not cured

VLC takes a ladder's top rung even on a line of less than half its rate. From nginx it then plays with long stalls. Through the gateway it stops if one
segment takes over about 20 s, probably at its limit of redirects ([since fixed](bugs/slow_segment_stops_vlc.md)). GStreamer once showed nothing of a film in 1 s segments from boxes, with no refusal;
that was before bytes were counted as they arrive, and was not traced.

## Details, as of 0.7.0

When a player asks for a title's first playlist, the box finds sources for the film's beginning or the channel's end. It shares the first segment among all of them,
unless its own line is known to be the limit. `/NAME/` is 404 for a page's script that asks for a range of a DASH title, since dash.js looks there for a missing initialisation.

A line that a segment half fills carries one segment at a time, in order. With a build of 0.5.0, VLC and mpv played from an origin on a line of 1.15 times the bit rate about as well as from nginx.
From boxes, at 1.2 times, VLC stalled for up to 4 s in 30. A start takes one segment's download, and two in mpv and ffmpeg, since nothing goes out unverified.

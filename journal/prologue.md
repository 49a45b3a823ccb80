# A past that is only away

## Problem

A publisher that had never read a channel's index, and found it or a page out of reach, began another programme. When the origins returned, nothing referred to their edition, and it was purged three hours later.
The README called that impossible to close. A second reader saw that this holds only for lost disks.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Wait for the origins | Keeps the past, and loses the rest if the encoder's window is short. Nobody can watch meanwhile. |
| A third copy of the index, at control | Pages and heads change every segment, and a takeover would need control. |
| The gateway joins two programmes | Needs no publisher after the end. But automatic streams, parts, fallbacks and pages would each have to learn of it, in every box. |
| The publisher keeps the past as a layer over its own index | A third text beside the whole and the sequel, and each successor would have to peel it off. |
| **Join two finished indexes, and adopt the result with a leap** | Chosen. The join is a function of two indexes, and its result looks like any index after a leap. Adoption, mending, pages and gateways needed no rule for it. |

## How it goes

1. The new programme goes on air as before. Its indexes carry a `Prologue`: the edition that it could not read, and when its own first segment began, by its keepers' clocks.
2. While an index says so, origins report all editions of the name as in use, so none is purged.
3. Whoever publishes the channel asks for that edition once a second, off the edge's thread (`Reunion`). It trusts an index at once if every keeper answers, and else after 30 s. It gives up only after all have answered without one for 30 s.
4. If that edition had ended, or had stood for ten minutes before a plain start, it was another event. If the new encoder lists all that it had, nothing is to be done. Neither costs an edition.
5. Otherwise the joined index is listed in a new edition. The old stream is kept until then, so a failure costs nothing but another try.
6. After the end, the publisher stays until it is settled. Viewers get the end in time. A standby or a rerun does the same, from the two indexes alone.

## The seam

- **The later programme's text stays whole,** and the earlier one's end is cut, so watchers' numbers and periods stay true. Only where the later one has a gap that the earlier can fill does the seam move to the gap's end.
- **HLS** goes by checksums if one encoder made both, and else by the two ages, rounded towards a repeat. The overlap is the lesser of two estimates. From the later programme's start it is wrong once a window has slid; from its end, it is wrong by all of an encoder's drift.
- **DASH** goes by the MPDs' dates, unless the ages say that those would drop over 10 s too much. A timeline cannot start earlier afterwards, so such a programme's starts a week before its encoder's. Gateways already moved a recording to its first segment, but only if its first period had slid; now they do for any.
- **Names.** A restarted encoder uses them again, so earlier files get a prefix, or their periods new ids. Maps that travel in the index are told apart by a number that each programme counts from 0. Rereading found that two would have become one.
- **Track numbers** start afresh too, so the join moves every track's edge past the earlier programme's, all by one amount (`Joint.numberedOn`). At first it did not, and HLS put new segments on the asset track until its numbers had caught up: 8 of 25 in `LiveOrderTest`, which was written for the library and found it. Gateways played them, and the library could not.

## An index that is only behind

The same absence had a smaller loss, which no list had. A publisher leapt from an older index, since the keeper with the last one was away, and its restarted encoder did not list what lay between.
Such a leap now notes a prologue too. The seam is then after the segments that both indexes have, by their checksums, or at the end of the MPD's hole. Most often the keeper has nothing more.
So it waits for every keeper, but the publisher does not stay for that after the end, or each site that is lost would hold up an exit. A rerun joins it.

An index can await a whole past and, behind it, the moments before one leap. The whole past [goes first](bugs/leap_behind_awaited_past.md).

## On real processes

`absent_origins_cut_off_the_past`, with five origins, of which the three keepers were killed with the publisher and its encoder. On a machine at three times its capacity, the next publisher was on air in 17 s.
The past was joined 1 s after the keepers were healthy. The recording had every moment once, and a watcher played through without reloading. A first run measured 50 s, with a probe that asked for each of the absent segments in turn.

In one run with dash.js, a watcher played 20.5 s of the 21 around a join, and the recording had 136.9 s of frames of 138.

## What is left

- Those who watched the earlier programme have to reload, since its numbers are unknown. A standby therefore still waits 30 s first.
- The join is a leap, with its costs: ffmpeg and VLC stay in their period of an MPD, and watchers can go back only after loading again.
- A page that every keeper has lost, while no publisher had it in memory, lost the whole prologue up to 0.7.0. It now [costs its own segments](salvage.md).

## Details, as of 0.7.0

If no origin in reach has an index, a standby leaps after 5 s from the last that it read, which it renews every 10 s. It keeps a past of a minute or more unless every keeper has lost it.
After a leap over lost segments, dash.js may have to reload. If the lost past began on another encoder, the present one's takes its place; in HLS, if that is as long.

A publisher that has read no index, or lacks a page, begins a new programme, for which players reload. A standby first waits 30 s if a keeper is away. When the keepers return, it puts the event's past before its own, with a leap.
If the event ends first, players get the end, and the publisher keeps waiting. It may be stopped: the past is kept, and the same command joins it later.
The last moments before a leap are joined likewise, if only an absent origin had them, but the publisher does not wait for those after the end.

# Parts: from origins to viewers

**Problem.** A part of 0.5 s must be in the home 2 to 3 s after it is published, on the rung that its whole segment was promised on. Relays of whole segments
took 2.5 s to reach the median relay, and noticed a dead parent only after seconds. The last section is about the rest of their way.

Figures are simulated, as refused / downgraded per 100,000 **live** requests. **o3** and **o2** are `final-low-latency-outage` at a third of its size, 3 and 2 s behind; **c3** and **c2** have
no outage. Most steps had one seed, and runs are chaotic, so only large differences count.

## What a part is

| Option | Cost |
|---|---|
| A growing segment, under a manifest of a new kind, with one lease for all its parts | A slot is held in real time, so a box with two slots serves two homes. The transport, verification, caches, origins and the simulator's transfers all change. Not built. |
| **An ordinary signed object on a track of its own** | A head of 711 bytes for each transfer: 1.1% of a top stripe, and 2.8% of a lowest part. Two leases a second for each stripe, so a grant's 64 could last only 32 s. |

The first was planned to save receipts. One receipt now covers a range of leases, so that reason has gone.

## Pulling against subscribing

All three have four sources for each stripe. The two that lost are whole at 4933c47a, on a later base than these runs.

| | o2 |
|---|--:|
| **Everybody pulls from the first source that has the part** | 14 / 6,626; another seed 4 / 6,134 |
| Relays subscribe | 4,376 / 35,890 |
| Viewers subscribe | 20,356 / 28,812 |

A stripe takes 27 ms to send. A pull holds the slot for one round trip more, and a call for two. With four sources, three calls in four are in vain, and each of those keeps a slot idle too.
Subscribing to one source and pulling from the others was not built. Pulling pays in bids: a viewer makes about 3.5 for each stripe that it gets. Subscribed viewers were therefore not tried on whole segments.

**Why four.** If half the boxes go, the share x of relays that are alive and fed obeys x = (1 - (1 - x)^n) / 2 at each level. With two parents that falls towards 0, and with four it stays at 0.46.
The lowest rung has no layer of its own. Every relay carries it whole, so a viewer has 16 sources of it. It is 40% of a feeder's time on slots.

**Stripes** stay at four, and the lowest rung whole; no other number was run. A slot is held for 77 ms by a stripe of 62 KB, and for 47 ms by 25 KB, so eight stripes would need a third more slots.

**Roofline.** Three children on two slots need about 90 ms a level. Measured medians are 140 ms to a root, and then 281, 413 and 526 ms. The lowest rung goes first, and accounts for most of the gap.
A viewer has all four stripes after 0.9 s, and 99 in 100 after 1.3 to 1.8 s.

## The rung

**q2** is harsher: a sixth of the size, with two roots a stripe, and a crowd that joins three times as fast.

| Step | q2, refused | o2 | o3 | c3 |
|---|--:|--:|--:|--:|
| Promise the top if two relays of each stripe are up to date, and none has just gone | 3,067 | 14 / 6,626 | 0 / 9,078 | 0 / 416 |
| Climb only after a trial. Viewers hold off, and rest 150 ms at a full relay. Late is 1.6 s. | 37 | 304 / 40,079 | 0 / 23,452 | 0 / 5,621 |
| Rest 70 ms. Late is 0.25 s before it is due. Relays of all ages. Whoever is late asks for more. | | 54 / 18,873 | 0 / 10,645 | |
| Another relay for a home whose own are all crowded; surplus roots go evenly | | 11 / 12,504 | | |

The first row downgrades least, but relays that hold a part may have no room to send it. In q2 everybody climbed together after the outage, and a quarter were refused. Trials cost a segment or two more, and end that.
Holding off halves the bids, from 39 a part to 20, for 65 ms. In that one pair of runs, 2 s behind, it also refused 161 against 30, and its limit was then cut from 450 to 330 ms.

**Wrong guesses.** More relays (a supply of 5 for 3) changed nothing, since the old ones were full while the new ones idled. Queueing at full relays, as viewers of segments do, doubled q2's refusals.
Not counting crowded relays towards a viewer's four doubled its asks, for no gain.

**A draw was among relays of one age.** The shard samples neighbours in a list, which was in order of enlistment. So a viewer got only feeders, or only newcomers. Shuffling it also helps whole segments:
a seventh of `final-big` went from 12,543 to 9,373. Most of the rest are joiners whose relays lack the segment that they start at. These did not cure that, and the last two refused some:
telling new relays to keep two segments back (9,603), keeping joiners off new relays (9,189 to 19,412), and promising on a single holder (10,682).
Enlisting 14 s ahead (7,650) and catching up at full rank (6,616) look better, but had one run each, and the second has collapsed a crowd before.

**Level 1 can starve the roots.** It turns to an origin when roots are late, and at their rank it made them later: 1,150 ms against 179. Middle rungs likewise wait behind the best.

## Where it ended

One run each, on a seed that was not tuned on. The first two came before level 1 was ranked below roots.

| | Live | All requests | Peak bids |
|---|--:|--:|--:|
| `final-low-latency` | 0 / 129 | 0 / 25 | 0.27 |
| `final-low-latency-outage` | 0 / 8,126 | 0 / 1,218 | 0.85 |
| c2 | 0 / 116 | 0 / 29 | 0.16 |
| `crowd-close`, which had 0 / 15,697 | 0 / 14,316 | 0 / 14,316 | 0.56 |
| `crowd-dense`, which had 0 / 27,204 | 16 / 47,946 | 8 / 31,514 | 1.38 |

The last two include other changes to the core, and gave whole segments the extra relay too. Without that `crowd-dense` has 0 / 26,196 and 1.32 bids, so it is for parts only.

**Limits.** Where a third of the boxes have downlinks of 1.5 or 3 Mbps, they hold their parents' slots, and nearly everybody gets the lowest rung, though nobody is refused. A shard does not know a box's downlink.
A joiner's pool is opened when it joins, on average 1 s before its first request, since all requests fall at one instant. With 70 ms, about one first segment in eight was on the lowest rung, and now one in twenty is.

## On real processes

115c91e9 [published parts](publishing-parts.md) and [served them](low-latency-players.md). Its readers, its numbering and its following of a growing segment came back nearly as they were. The rest is other:

| Question | Now | In 115c91e9, or set aside |
|---|---|---|
| Where an index states parts | Among its notes, so no format changed. A note also has each playlist's next number, since counting would need its pages. | A field of its own, in the place that 0.6.0 gave to notes |
| Where the directory has their length | After all else, and only in titles with parts. A scheduler of 0.6.0 would pack such a title otherwise than control, so the publisher asks the servers first. | In the middle of every title |
| Boxes of 0.6.0 | Are not told to relay parts | Waiting until there are none, as parity does, would hold low latency up for as long as one old box runs. |
| The gateway's playlist | It waits first, then finds the playlist as any other, and inserts the parts. So starts, pages, automatic streams and the rules for outages apply unchanged. | Wrote the playlist anew from the index's text |
| A reload that cannot be met | The old playlist, as 0.6.0 gives in an outage | 503, as the specification asks |
| An overtaken publisher's parts | Are taken. Their numbers are its own, and no later index leads to them. | Refused, by a second copy of the fence's terms |
| Preload hints at the source | Not used. They save one round trip to the source. | 97 lines |
| When a chunked file is whole | Once its parts have ended. Until then 0.6.0's wait for the next file holds, so the first segment that is followed may be whole already, and is passed over. | `GrowthWatch` |
| What a fetched part may be | Only a container of sound or pictures. Text could carry half a credential in each of two parts, so subtitles have none. | A chunked answer or a later range was not judged. |

**The reused number.** Players have parts under the number after the last listed one. A new run of the encoder must not get it, whichever publisher takes that run.
The first fix was a gap of 1 ms, three lines on 0.6.0's fillers. Eight restarts under real players: hls.js counted each gap as its rung's error, and stayed on the lowest for good after the second. Shaka Player stood still for 8 to 14 s
in each of the last six. So the parts become a short segment, and a successor reads them from the origins. Six restarts: both came back to the top rung each time, Shaka Player stood for at most 1.4 s, and hls.js for 7 s once and otherwise at most 2.6 s.
Loads were 140 to 230. The short segment lies on the asset track, so the ladder's own numbers do not notice. The gap remains for when origins have forgotten the parts, which the last stated one shows.

A third way to the same wrong answer was found by reading: the reader runs up to three segments ahead, so after a restart an index could lead to the old run's parts of a later segment. Those are now abandoned.

**404 after 22 s.** The gateway remembered the cuts of ten segments. It now keeps 4,096, and cuts an old part from its segment. After a takeover no index states the open segment's parts, so they are checked against it by checksum, and the
hinted part is its rest. Shaka Player had reported two errors there.

**Starts decide the delay,** since hls.js and Shaka Player never catch up. Of the first four starts of hls.js, two were at 5.3 s:

- It left the automatic stream, and fetched that segment again on a rung that no relay had. Each part waited 1.25 s for its last resort, one after another. They are now fetched together, and sooner.
- The sound's first playlist took 2.1 s and the picture's 0.5 s, so it chose its place by a stale one. Each now waits for the other.

The two changes were not measured apart. Their figures are in [the manual](../docs/low-latency.md#figures).

**DASH** had shorter runs. In homes that had played before, dash.js was 2.96 s behind and Shaka Player 3.08 s, at a load of 105. In homes that had just booted, four runs at loads of 85 to 260, dash.js began at 4.4 to 5.4 s and Shaka Player at 3.2 to 5.3 s.
A first MPD cannot wait for the parts as a first playlist does: Shaka Player seems to put its next reload off by as long as the last one took. Both went on through a takeover.

**DASH's parts were off by default at first,** since dash.js froze in four of six restarts, Shaka Player stood for 20 s on another encoder, and a model tester got two contents under one URI.
[All three are mended.](edge-through-faults.md)

**Left.**

- A standby whose encoder's window begins exactly at the next number has nothing to compare, and takes it for the same run, as it does without parts.
- With an origin of 0.6.0, and so whole segments, hls.js and Shaka Player were 8.6 and 7.9 s behind.
- No delta updates; no line with delay or loss, no shortage, and no crowd with stripes were run on real processes this time.

# Parts: from origins to viewers

**Problem.** A part of 0.5 s must be in the home 2 to 3 s after it is published, on the rung that its whole segment was promised on. Relays of whole segments
took 2.5 s to reach the median relay, and noticed a dead parent only after seconds. Only the cores and the simulator have parts so far: see [what is back](unreleased-work.md).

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

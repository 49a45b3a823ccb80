# Premiere: a throng on a title that no box has

Figures are simulated, as refused / downgraded per 100,000. **p2** is `premiere` at half size for 80 s, with a cap of 60 Mbps, on one seed unless it says otherwise. Its floor is about 26,000.

**Problem.** `premiere` gave 19 / 88,337, at 819 kbps, while boxes copied 3.5 bytes for each one played. `opening-night` took 17% of its bytes from the origin.

## The roofline

| Of `premiere`'s 53,600 requests | Downgraded |
|---|--:|
| An `hls` player names its first two segments before any answer has come | 7,470 |
| Forty other viewers, each alone on a cold run, want 160 Mbps of a cap of 90 | 1,200 to 2,400 |
| The first seconds: 0.7 s for four segments to leave the origin, and then (pieces + log2 boxes) pushes of 0.3 s | about 400 |

So the floor is about 9,000, and the mark of 8,000 needs some starts on the top rung. The throng plays 8 Gbps of 22, and reads 4.8 more ahead while it joins. Whole runs on 1,100 boxes would add over half as much again, and quarters an eighth.

## Steps

| Step, each with those above it that were kept | p2 | |
|---|--:|---|
| Whole runs, ordered early, each fed by older ones | 472 / 95,188 (150 s) | The throng's first copy queued at the origin behind forty lone ones and the seeding of shelves. |
| A throng's first copy has a rank of its own | not scored | Still 590 of 1,000 viewers lost their third segment, and 693 their seventh: the whole fleet was busy with the first. Not committed. |
| Each box takes every fourth segment, by pulling | 0 / 45,203 | |
| The live `Tree` and `Parents` for each hand | 11 / 75,489 | Its second roots had no source. Not committed. |
| A tree filled in order of age; seeding stands back; whole segments pulled | 22 / 33,101 | 1.8 s a doubling. Not committed. |
| The same, subscribed, a piece at a time | 0 / 31,258 | From 2 boxes to 32 in 1 to 3 s, but 3 to 5 s to leave a lone leader |
| Two leaders with two children each; any holder may be pulled from; joiners weigh 20 s | 0 / 28,857 | A lone leader that overstated its uplink had cost a quarter of the run for 13 s. |
| A lone viewer's copy skips what has been played | 0 / 28,201 | Those viewers alone, two seeds: 76,361 and 81,019 to 66,175 and 69,171 |
| **Homes also serve what they have played** (`viewers.serve`, kept in 115c91e9) | 0 / 28,447 | No gain, so real homes do not. What is lost now is lost before anyone has played the top rung. |

## Where it ended

Seeds 11 to 15 were new, until their refusals led to the last two repairs below. Other work on shelves landed meanwhile, and is in the later figures.

| | Before, seed 1 | After |
|---|--:|--:|
| `premiere`, seeds 11 to 15 | 19 / 88,337 | 0 / 11,135, from 10,346 to 11,992. The mark of 8,000 is missed. |
| `opening-night`, central bytes | 17.4% | 3.7% on five seeds before those repairs; 4.8% and 3.4% on two after them |
| `launch-day` at a quarter, before those repairs | 0 / 60,510 | 0 / 63,355 |
| 23 worlds with a surge, likewise | 3 refuse: 3,948, 770 and 2,251 | The same 3: 3,948, 498 and 2,244 |
| 8 cold worlds, likewise | 2 refuse: 39 and 9,049 | 195 (117 at the end, all on a live channel) and 13,210. Another seed of the second went from 29,651 to 25,698. |

The worlds that refused were not traced, but for the first cold one.

## Wrong guesses

- **Letting both leaders fetch everything from the origin,** or giving boxes fewer children, was no better on three seeds.
- **Modelling the gateway's early ask for a joiner,** even with the shard vouching for all lines, put under 3% of starts on the top rung, and refused 18 requests. The harness is unchanged.
- **Forecasting every run's throng** took a cold start, at which all viewers ask at once, for dozens of premieres. A quarter of `launch-day` then tripled the bids at the origin. So only a title's opening is forecast, small throngs share 40% of the cap,
  and only leaders bid for an upper rung. Later runs need no forecast, since viewers ask for them 12 to 24 s early.
- **Interleaving the rungs** let an upper segment that the origin withheld stop the lowest rung behind it. Lone viewers were refused, 11 and 21 on two seeds that I had not tuned on.
- **The origin may now fall idle for a moment,** and lone viewers then promised the top rung on its word, just before seeding took it again. In a cold fleet, a try that the origin has turned away is no longer promised.
- **`caches-4x`'s copies were not run copies.** About 62 of their 78 points were shelves displacing each other, and under 1 was upper rungs of runs.

In `opening-night`, viewers read ahead from the origin what a first copy was about to fetch, and that copy gave up once nobody used it. Now reading ahead waits for boxes until 11 s are left, and a first copy finishes ahead of it.
Seeding the middle rungs was about 7 of the 17 points, and has gone too.

## On real processes: not shown

A drill of `premiere` at a tenth ran while the machine's timers were over 2 s late. It refused 80% of its requests, and failed the check of slots for lack of evidence: holders had recorded only a bid, or nothing, for 54 credited leases.
No upload was over its box's slots. That was not traced, and needs an idle machine.

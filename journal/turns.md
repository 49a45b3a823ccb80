# Turns: bounding what reaches an origin

## The problem

On real machines [a whole region refused its live crowd](where-time-goes.md#size-did-hide-a-fault). Each home decided alone to dial an origin, gave up after 0.6 s and dialled again.
Once the link's queue was longer than that, nothing connected, the roots starved, and the whole crowd dialled for good. Rests had been added in four places, and each only divided a number that grows with the homes.

## Options

| Option | Packets on the origin's link, with 611,111 homes in need | Outcome |
|---|---|---|
| Longer rests | Homes over the rest. Half a region with rests of 30 s was flooded again. | Removed |
| A bid by datagram, and a connection once admitted | Two a bid, for seven. Still 1.2 million for one try each, and a round trip more for all. | Not built: it divides, and does not bound |
| Roots keep their connection | Unchanged. They already did, and their packets wait in the same queue. | No gain |
| Only some passes are good | Bounded, but a pass is given up to 100 s before it is needed, and in a calm fleet 99% are never used. | Not built |
| One free bid, then one for each spacing | Bounded on average, but all 611,111 may come in one second. | Not built |
| **A turn for each bid, asked for when it is needed** | What the origin serves, plus what shards give | Built |

The excess now lands on shards, which grow with the fleet, as one small datagram each way. [The rules](#details-as-of-070) are below.

## Making the simulator show it

The simulator had refused nothing, since a dial that its home gave up cost nothing. A bid now takes seven packets of the origin's link, or three if it is abandoned, and the origin's datagrams wait in the same queue.
**r128** is `homes-region` at a 128th, with `packets_per_s = 1250`, which is the cluster's two links to scale. **small** has 900 boxes, a live crowd of 500 and a link of 1,000 packets, and its origin is paused for 10 s.
Figures are refused / downgraded per 100,000, on one seed each.

| | Before | With turns |
|---|--:|--:|
| r128, behind a queue of 100 ms | 0 / 1,001 | Not run |
| r128, behind a queue of 60 s | **7,164** / 682 | **2.9** / 1,684 |
| small, behind a queue of 60 s, with the pause itself | 74,151 / 758 | 1,099 / 16,676, before roots took turns; 0 / 7,862 after, on another seed |

Behind the long queue the crowd is lost for good from the moment that half the boxes leave, just as in the drill of half a region. A link that drops what it cannot carry was never flooded at this size.
`peak_origin_bids_per_request` does not show a flood: it was 0.12 in the flooded run and 0.14 with turns, since it counts tickets, and a flooded origin gets none.

## On real processes

`flooded_link_never_drains` is **small** as a drill, with the origin behind `tbf` at 300 kbit/s each way and a queue of 56 s. It scores from 30 s after the pause, and 96,081 is the whole crowd. One run each, on a saturated machine.

| Each step on top of the last | The queue from the origin, s | Refused |
|---|---|--:|
| Before | 56, to the end | 96,081 |
| Turns, from 1,000 a second down to 62; roots need none | 56 | 96,081 |
| Roots bid once a second at a silent origin | 14, draining slowly | 96,081 |
| Turns from 250 down to 16, by the turnstile's own timing | 0.2 to 1.6 | 96,081 |
| Roots wait 3 s | 1 to 4.4 | 91,237 |
| Roots take turns | 0.2 to 0.5 | 96,081 |
| **No piece under 256 bytes** | 0, from 10 s after the pause | **0**, from 5 s after it |

The last step was not run without the others, nor was the roots' patience taken out again.

## What it costs

The README's eight scenarios refused nothing on seed 11, with the first version. Seven of them, all but the calm one, refused nothing on seed 12 with roots taking turns, and neither did `six-matches` or a tenth of `homes-schedulers-fail`. On seed 11, before and with the first version:

| | Downgraded | Shards' datagrams a request | Peak bids a request | Median start, ms |
|---|--:|--:|--:|--:|
| `homes-evening` | 286; 302 | 1.97; 2.12 | 0.25; 0.24 | 710; 711 |
| `town-final` | 0; 0 | 1.24; 1.24 | 0.18; 0.19 | 531; 532 |
| `homes-match` | 1,202; 1,236 | 1.56; 1.58 | 1.09; 1.01 | 318; 313 |
| `homes-outage` | 249; 270 | 3.51; 3.52 | 0.92; 0.95 | 664; 707 |
| `town-blackout` | 4,014; 3,932 | 1.65; 1.92 | 0.74; 0.67 | 609; 577 |
| `homes-bedtime` | 6,714; 7,341 | 3.14; 3.82 | 0.45; 0.54 | 408; 403 |
| `opening-night` | 50; 39 | 3.69; 3.77 | 0.69; 0.55 | 574; 562 |

`Rebuffs` is gone, with both of its rests. A small fleet therefore bids more often than it did, within what its origin says that it can afford. Each download's own rest after a refusal stays, since it now spaces knocks too; no run was made without it.

## What is not bounded

- Homes of 0.6.0 take no turns, and nothing makes a dishonest home take any.
- Datagrams from homes to origins: a probe for a live edge that no shard knows, a root's ask for it, and a box's greeting to time its own queue.
- Standing turns while shards are silent. The first homes of a mass start are told a short spacing, and keep it until they next hear from a shard, so the sum grows with the logarithm of the homes.
- Once an origin is past about 8,000 homes, a home may wait longer than a request for its first standing turn if every shard is dead. It used to bid at once.

## Changed tests

| Test | Change |
|---|---|
| `FloodedOriginTest` | It bounded bids for each request, which grows with the homes. It now bounds them by what the origin says, for 40 and 160 homes. For a crowd of 40 that allows more than before. |
| `MeritTest`: a viewer that origins keep turning away | Removed with its rest. The `full` case of `FloodedOriginTest` takes its place. |
| `PlacementUnderCapTest`: what a shard of 0.6.0 tells | 120 homes for 200. Longer answers and knocks took it to the ceiling of half the share, which hid the doubling that it checks. |

## Wrong guesses

| Guess | What happened |
|---|---|
| 1,000 turns a second are safe on any link, and a sixteenth of that is little | r128 stayed flooded. A dial that is given up behind a long queue also costs more than it seems: the origin's kernel repeats its half of the handshake, and each repeat gets a reset. Turns now open at a sixteenth of what the origin says, and fall to 16. |
| The shard's own measure of a late poll will do | It takes any trip for the route's own if its socket is empty, so on real processes no queue under 1.5 s was seen. Turns keep their own quickest trip. |
| **Roots are few, and need no turns** | They may take 40% of the cap, which could be 6,000 for a region, and there is no limit while a shard hears no origin. With exempt roots a real link stayed full, even at one bid a second each. They now take turns, ahead of all others. |
| A short queue is enough | Behind a link that is thinner than the cap, those who are served keep its queue as long as their own patience. Roots gave up as soon as they did. They now wait 3 s, once all origins have been silent. |
| Once bids are bounded, the link drains | It stayed full at 16 bids a second. A capture showed 15 packets for each transfer: behind a full link every socket holds bytes back, and the pacer shrinks its pieces with the number of those. A piece now has at least 256 bytes. Shrinking makes this come far sooner, since the burst is shrunk and manifests are not. |
| One home's word that it got no answer is a sign | Among thousands, one has always lost a packet, and a shard's own queue makes its polls late. It now takes a quarter of the turns. That is from reading. |

## A root knocked at the wrong shard

A reader found that any lesser refusal sent a box's next knocks to another shard, which did not know it, and so ranked its first copy with viewers' rescues. Those knocks now stay with the shard that gave the pass, while that answers.
The large drills ran without this, and what it gains in them is not measured.

## What turns gave up

The rests that they replaced also made a *small* crowd quiet: under 0.25 bids a request at a silent origin, and up to 3 a second at a full one. With turns to spare, the same homes make 5 and 9.
The origin can afford those by its own word, but it is a step back, so the old checks stay, as tests that are expected to fail. Slowing turns on unheard bids alone would mend it, and would let liars starve an origin.
The rests [came back](knocks.md), beside the turns.

## Details, as of 0.7.0

| A turn | Comes | Lasts |
|---|---|---|
| Earned | With each transfer that an origin completes | 1.5 segments, and at least 2 s |
| Given | For a `Knock` at any shard, or with the pass if an urgent ask finds no box. Roots and first copies go first, then rescues. A refusal says how long to wait. | 2 s |
| Standing | At a spacing that grows with the shard's homes. Where that is over 0.25 s, it is used only while no shard answers. | Up to 8 s |

An origin tells shards how many bids it can turn away: a twentieth of its share's worth, and beyond 4,000 a second one for each 32 KB. Together they
begin at a sixteenth of that or 250 turns a second, give more while its answers to their polls are prompt, and go down to 16 if those are late and homes get no answer either.
Once all origins have been silent, roots and first copies wait 3 s for an answer, and so outlast a queue that viewers give up on. Homes of 0.6.0 take none, and passes from its shards need none.

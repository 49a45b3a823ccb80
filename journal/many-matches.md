# Many matches: feeders that are slow, and relays that are empty

Figures are simulated, as refused / downgraded per 100,000. Seeds 1 to 6 were tuned on, and those from 9301 set aside. Runs are chaotic: one slow root decides a run, and one refusal is 5.5 in `six-matches`.

## The problem

`six-matches` gave 49 / 10,626 on seeds 1 to 5, and one of them refused 224. [The last guess](ranking.md#where-it-ended) was the origin, which sent 2.4 times one copy of each rung.
Timing every part at every relay showed otherwise. Roots had their parts within 0.4 s. Under one root in six the next level had them after 2 s, and the run got worse as it went on.

| What was slow | Why it stayed so |
|---|---|
| A root or feeder whose household was using the uplink, or that advertised four times what it had. With 30 roots, one or two always are. | A root was replaced only if its *downlink* was slow. The shard's own reading of a box moves only as guests leave. |
| A sound root with 20 children | A deep relay that is late asks for one more parent, and avoids those that it has. The shard took the empty list for an orphan's, and named the root. So any delay made the root later, for good. |
| A first level of two | One that was lost was not replaced, since the channel had its share of the boxes. |

The origin's surplus was a result: it went to the first level, in place of its root.

## Steps

| Step | Seed 1 | Seed 2 | Seed 4 |
|---|--:|--:|--:|
| Before | 0 / 16,125 | 5 / 13,730 | 224 / 13,120 |
| Alone: a deep relay that has a parent gets no root | 0 / 2,248 | 0 / 7,803 | 0 / 1,849 |
| Alone: a root whose children are all behind says so, and is replaced | 0 / 9,140 | 0 / 3,855 | 5 / 9,975 |
| Both | 0 / 1,001 | 0 / 1,110 | 66 / 9,478 |
| Any feeder says so, if it also sends little; the first level is always mended | | 5 / 995 | 0 / 1,657 |
| That, and deep relays stay off the first level too (not kept) | | 44 / 5,096 | 0 / 2,122 |
| Without that; a root's successor is chosen by speed and reach; the first level asks an origin after 0.5 s, not 1.25 | | 0 / 388 | 5 / 1,602 |

**Only the relay can tell** that it is the slow one, since a child cannot know whose line holds it up. It can harm nobody else by saying so. `Feeding` asks for two signs, a quarter of the bids late and little sent for
the time that slots were held. With only the first, sound siblings that had been overrun would go too.

**Wrong guesses.**

- That "all children are behind" is the sign. A child with two parents always bids for the newest part at one of them.
- That the earlier turn to the origin was free. Children that the origin serves are never a whole part behind, so no root was replaced any more, and a test caught it. Bids are now timed from the part's arrival.
- That any successor will do. The fast boxes that were still free were behind symmetric routers, and three of four children could not reach the new root.
- One root a stripe everywhere, on a box of its own: 7 / 8,241 on the three seeds, for 22 / 3,863. It is a tie at best, and was not committed.

## Stripes, or whole roots

Both losers are in history, as "Relay a channel with few viewers whole" and "Spread a channel by its anchor's whole load".

| | Seed 4 | Seed 6 |
|---|--:|--:|
| **Stripes for every channel** | 5 / 1,602 | 0 / 3,256 |
| Whole relays up to 20 viewers | 0 / 4,681 | 22 / 4,821 |
| A channel spreads once all of its anchor's channels need 35% of the uplink | 656 / 35,811 | |

A whole root saves the origin 1.2 Mbps of 5.6. But only a fifth of the boxes can pass a whole part to three others in its own time, and every channel that grows must change its trees. Spreading needs four more roots
for each channel that moves, and the cap has no room for them.

**Roofline.** Four roots a channel, and the largest on both shards, take 61% of the cap. A part is at the last level after 0.7 s and in the median home after 1.1 s, of the 2.35 s that it has.
What is left is a root that turns slow without warning: it takes about 2 s to judge and replace, and a promise lasts that long. The other downgrades are the largest channels' viewers who fail their trials, on a shard whose every fast box relays.

## Joiners

In `homes-match` two joiners in five began on the lowest rung. The guess had been [a race](ranking.md#joiners) between the promise and the relays' answers. Counting what each knew showed that four in five of them had their answers,
from relays that held nothing. Most of those had been ordered by that very ask. A relay without guests has the most room, which outweighed the mark against new ones.

| A shortened `homes-match`, seeds 1 and 2 | Downgraded |
|---|--:|
| Before | 7,734 |
| A joiner goes by the first relays that answer (not committed) | 7,489 |
| Relays stand by for two thirds of an announced audience, or all, and not a third (not kept) | 6,664; 5,629 |
| **A joiner is named no relay under 1 s old, if there is another** | 4,033 |
| Under 2.5 s | 3,753, with slower starts |

A third of `crowd-close` gave 0 / 19,949 with it and 0 / 20,210 without. Its joiners start low for another reason: no viewer has yet told the shard its line. Only viewers on demand do, and that scenario has none.
A second ask from every joiner would mend it, at the moment when shards have least to spare, so it was not built.

## Where it ended

Seeds from 9301. These have the other changes of the same day too.

| | Before, on other seeds | Now, by seed | Mark | First segment, p50 and p99 in ms | Clean viewings | Switches a minute |
|---|--:|---|--:|--:|--:|--:|
| `six-matches` | 49 / 10,626 | 5 / 656; 0 / 399; 0 / 717; 5 / 2,435 | 5 / 4,000 | 954; 2,010 | 0.999 | 0.07 |
| `homes-match` | 0 / 1,045 | 0 / 625, 673, 570 | 0 / 700 | 394; 1,377 | 1 | 0.15 |
| `crowd-close` | 0 / 15,803 | 2.5 / **16,845** | 5 / 10,000 | 172; 1,229 | 0.999 | 2.3 |
| `premiere` | 0 / 14,383 | **1.9** / 11,057 | 1 / 12,500 | 247; 1,177 | 1 | 0.71 |

Nothing here was aimed at `premiere`, and it had one seed. `final-low-latency-outage` was stopped after 24 minutes of CPU. `crowd-dense` was not run, nor any drill.

## Why starts seemed slower

A start in parts is timed until its *last* part. That takes 1.1 s on the top rung and 0.5 s on the lowest, and nine starts in ten are now on top.
`caches-2x` has 44 starts: 21 on the top rung, with a median of 1,176 ms, and 23 on the lowest, with 231. Its own median falls between the two, and swings with a single start. With and without the change that was blamed, each rung's median is the same.

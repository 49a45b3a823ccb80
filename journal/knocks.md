# Knocks that kept shards behind

Figures are simulated, per 100,000.

## The problem

World 930182 has empty caches, one rung, and two shards that can each pass 300 datagrams a second. Since [turns](turns.md), its viewers knocked five times a request, and each knock got a turn at an origin that then had no room.
Knocks and their answers were three quarters of the shards' datagrams. A shard that is behind orders no copies, so the fleet stayed cold, and its viewers went on knocking. Turns had replaced the rests that used to prevent that.

| Refused | Seed 930182 | 1 | 2 |
|---|--:|--:|--:|
| Before | 7,546 | 27,149 | 35,424 |
| Alone: a viewer rests after refusals, and one of a live crowd after silence (`Rebuffs`, as before turns) | 415 | 39 | 0 |
| Alone: a shard with late polls slows its turns while the origin says that it is full | 158 | 20 | 375 |
| **Both** | 0 | 0 | 0 |
| Not kept: a shard orders copies however far behind it is | 30,186 | | |
| Not kept: only for a viewer without boxes, in a cold fleet | 31,292 | | |
| Not kept: the first of those, with the rests | 26,314 | | |

**The wrong guess** was that orders are the way out, and should go ahead of everything. Each copy asks and knocks too, so they only lengthened the queue.

Rests spare a shard that is keeping up, but only divide a load that grows with the homes. The slower turns bound it, and act only once the shard is behind. They go by the origin's own word, so homes cannot lie it into them.
The rests also bring back what [turns gave up](turns.md#what-turns-gave-up): under 0.25 bids a request from a live crowd at a silent origin, and at most 3 a second at a full one.

It gained nothing in `homes-outage` to keep a mere try from knocking while shards are behind: 467 downgraded for 457, on four seeds.

## With every shard dead

A home in a large fleet may then wait longer than a request for a standing turn. **No rule at the home can mend that and keep the bound.** Take two fleets whose shards have all died. In one, ten homes have lost their boxes, and in the other all have.
A home that has lost its boxes sees the same in both, until something answers it. So whatever it sends to the origin within a request in the first fleet, every home sends in the second, which is the flood that turns prevent.
One free turn for each home would pass both tests in `FloodedOriginTest`, but only because their crowds are small, so it was not built.
It takes a third party that grows with the fleet. Other regions' shards already are one: a home whose own are dead gets its pass and its turns from them. So this needs the death of every scheduler in its reach.

A film's viewer with no box still dials a silent origin five times a request, while turns are to spare. To dial once, it would have to rest for a whole request, and so be refused for up to that long after the origin is back. That was not tried.

## Worlds and drills afterwards

These are of a build with [the rules for new titles](ranking.md#a-new-titles-viewer-waited-behind-its-own-copies) and [live tries](forecast.md#live-tries), but without the last changes to schedulers' restarts and orders.

Of 370 new worlds from `--boxes 200 --seed 960000`, 322 fit the lowest rung twice over. **301, or 93%, refused at most 20 above the bound,** against a mark of 98%, and six were over 1,000: 960316 by 6,088, then 960313, 960013, 960175, 960301 and 960352.
They were not traced, nor run on an earlier build. So worlds at large are no better than the 95% of the last sweep. Its [roofline](blind-players.md#who-refuses) stands: the bound charges a blind player one segment in a sudden storm, and it loses up to three.

Each drill ran once, on six cores of a busy machine, and the harness called all three saturated. All kept the five promises. The target is twice the simulator's figure plus 20, on the same seed.

| Refused / downgraded | `--shrink` | Drill | Simulator | Median start, ms | Timers late at p99, ms |
|---|--:|--:|--:|--:|--:|
| `homes-outage` | 16 | 0 / 701 | 0 / 597 | 623; 662 | 46 |
| `town-blackout` | 128 | 2 / 4,076 | 0 / 4,006 | 439; 588 | 14 |
| `six-matches`, in whole segments | 16 | **2,244 / 25,100** | 71 / 8,108 | 199; 491 | 108 |

A drill refuses a scenario with parts, so the last has `part_s` left out and is otherwise the same, 3 s behind the edge. Its deadline is 2 s, and how much of its miss is the machine's is not known.

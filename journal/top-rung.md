# Playing the top rung whenever there is supply

Figures are refused / downgraded per 100,000, in the simulator, on one seed each. "Half" is the scenario with 250 boxes. Worlds have up to 300 boxes,
so one refusal is 10 to 100 there.

## Problem

`load-80` downgraded 1,251, `load-90` 9,281, and `load-70-blind` 37,351 with 41% of the uplink idle. Counting downgrades by cause blamed two estimators. The
*rate* was learned from reading ahead, which boxes serve last, and was then applied to promises, which they serve first. The *price* took a 45% share of busy
replies for a shortage, though a fleet at 70% load has 70% and is in no danger. Both have gone. `RungCeiling` replaces them.

## Reading ahead

| Step | `load-80` | `load-90` | Half of it |
|---|--:|--:|--:|
| Before | 1,251 | 9,281 | |
| Always try the top; no box is shut out | 763 | 6,426 | |
| Within a rank, a deadline must be 9 s earlier to cut another off, not 3 | 709 | 6,150 | |
| Instead of that, no rate estimate | 150 | 6,955 | |
| Both | | | 5,494 |
| A try that is well under way is promised and finished; 12 s | | | 5,152 |
| As built (10 s), on another seed | 32 | 4,344 | |

Only a box whose bad ranges outnumber its good ones is now reported, so one that always corrupts is still shut out. The cost of trying is 30 refused bids a request at 90% load, for 13.

| Failed | Result |
|---|---|
| Taking the lowest rung early when earlier fetches are held up | 10,507 for 5,494. Buffers fill with it, and boxes idle. |
| Giving up a try that holds nothing, one or two segments before its promise | 6,717 and 8,207. Waste falls by a point, but only bids keep slots full. Nothing gained in a collapse. |
| Slow lines prefer slow boxes; more weight against a box's load | 6,473 and 6,496 for 6,426 |

## A player that cannot read ahead

On half of `load-70-blind`, with its audience scaled:

| Step | 70% load | 85% | 110% |
|---|--:|--:|--:|
| Before | | 0 / 54,637 | 914 / 74,121 |
| A ceiling that halves when a promise is late | 0 / 665 | 74 / 4,988 | 1,581 / 56,540 |
| Boxes are told the deadline less the line's time; more boxes are asked for when all are full | 0 / 665 | 0 / 4,114 | 229 / 58,438 |
| A promise is planned over a fifth of its time | 0 / 254 | 0 / 6,531 | 19 to 527 / 61,000 |
| Steps down by chance, and a slow climb from twice its own rung | 0 / 2,993 | | 0 / 38,152 |
| A later step and a quicker climb | 0 / 274 | | 4,476 / 54,965 |
| Climbs at random times, which lengthen while steps down recur | 0 / 675 | | 0 / 51,063 |

The refusals at 110% came with a fifth of the uplink idle: all homes stepped down together, and climbed together. The guess was that lateness alone would do. With a 2 s
deadline and a round trip of 69 ms (world 5216), a fetch has about ten tries, and fails without having been late: 1,167 refused, for 20 before. So the busy share is back, as the chance
that all tries fail. That is the old price where tries are few, and nothing where they are many. A limit of 0.003 takes that world to 113 to 254, and `load-70-blind` to 1,035.
One of 0.0007 gives 60, but 1,251 and 3,052, and a calm random cluster then kept stepping down. It is 0.0015, so that world is still worse than before.

With few holders, a calm fleet's chance busy replies passed for that risk (random seed 122). Excusing it while the origin has room did not help there, and took world 5216 from 185 to 329 refused, as means of four seeds.
A busy share under 35% now counts for nothing. That world then refuses 195, or 152 with a limit of 0.0007.

## Starts

A start is promised by the latest run's boxes, unless a shard says that shelves are still being filled. That took three cold worlds from 1,054, 362 and 1,803 refused to 132, 0 and 0.

Fetching a start before naming its rung is what an automatic stream does. An `hls` viewer may not: it fetches nothing before it asks. It now opens its pool with its playlist, and
its shard says whether all recent viewers' lines carry the top. The harness allows an ask, a punch and two round trips for that, which is about the least that a first index was measured to take.
`final-big` at an eighth went from 1,733 to 801. What is left are joiners with fewer than two relays of some stripe connected by then.
Only live joiners are modelled so. Doing it for a surge on a film, as the gateway does, took the one-rung world 2683 from 11,559 refused to 16,140, on one seed. That is not traced.

## A player that takes any rung

With no estimator, `double-storm` at a twelfth went from 0 / 9,235 to 16 / 10,848, since every try got a part of its segment. At a twenty-fourth:

| | |
|---|--:|
| Before | 11 / 11,594 |
| A wasted try lowers the ceiling | 23 / 12,466 |
| A slow try is given up after a quarter of its time | 4 / 12,842 |
| A try with under a quarter gives way at boxes to those with more (kept) | 0 / 11,100 |

## Jams

`OverloadTest` at 1.2 times behind 2 s had two outcomes. The onset always costs 11 to 13%. The rest was a second collapse, when homes returned. Each sign of a jam drew the hold's end anew and kept the later,
so all ended near the longest draw, and half of the town came back within 2 s. Whether they noticed the new queue in time was a race. With one draw for each hold, ten runs from 1.18 to 1.22 times
refuse 10.8 to 14.1%, against a limit of 16.7%. Short holds then lapsed too soon at three times (71%, limit 67%), so a failed lowest rung behind a long queue now extends one (60%).
That case is still near its limit: 3.1 times gives 69% for 68%. Relapses remain at twice capacity.

A frozen box answers its greetings when it wakes, which passed for a queue of seconds. Ignoring a reply that a later bid overtook, or that took over 6 s, cut three worlds' downgrades by jams from
5,020, 2,168 and 1,935 to 810, 275 and 267.

## Worlds

Of 201, before relays subscribed: over 20 above the bound, 14 became 10, and over 1,000, 4 became 2. Of the 79 with twice the supply, 50 downgrade at most 500, as before. The rest mostly lack holders.
Seven that refused nothing now refuse 5 to 226. `caches-2x` refuses 594 for 480, as means of two seeds; that was not traced. A blind player now counts on the origin only if
its part of its boxes would do. That took the world with 226 to 0, and changed the refusals of none of 30 others.

## A home that started under a congested shard

`ChangingTitlesTest`'s seed 1138 had failed before on unrelated changes. Two homes had restarted during a crowd. Their first lists were cut short by a shard that was behind, so they counted neither as thin nor as
enough, and were never judged again. A minute later, with nine holders connected, those homes still began a title on the lowest rung. The verdict now waits.

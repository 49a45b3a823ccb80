# A throng's joiners, and the median start

Figures are refused / downgraded per 100,000, simulated unless said.

**How we knew.** In a real eighth of the region, 26,900 of 40,300 downgrades were live joiners, at 1.94 each. The simulator showed under one, until we gave it jitter.
We then printed each promise with its reason, and with what each of the home's relays held.

**Cause.** A scenario's player asks for its first segment 63 ms after its playlist, and both that rung and the next are named at that instant. With 5 ms of jitter, few homes have heard from two relays of every stripe by then.
Those relays nearly all had both segments, except in the crowd's first six seconds. The second segment is not due for 8 s.

**Region** is a 256th of `region-whole`, for 130 s, with 5 ms of jitter and no server killed. **Join** has 800 joiners in 30 s, on 1,800 boxes and two shards, with 7 ms.

| | Join, seeds 1 to 3 | Its median start, ms | Region, seed 1 |
|---|--:|--:|--:|
| Before | 0 / 15,930; 16,670; 16,119 | 235 | 0 / 2,031 |
| Both segments go by the shard's word | 280 / 7,775; 240 / 8,770; 250 / 8,214 | 985 | 3.2 / 1,447 |
| **Only the second does** | 0 / 10,464; 11,270; 11,482 | 250 | 0 / 1,569 |

The first segment is the oldest that anybody wants. A relay that was enlisted after its publication catches up only on spare slots, and often never has it.
Homes that did get it were late enough to lower their ceilings. So it stays low unless the relays have answered.

**The shard's word.** It says that a throng's relays are ready when those that are a segment old could carry everybody present, and no roll call is under 10 s old.
An answer has no free flag, and an anchor that sends a viewer home has no grant to mark. So `wideLines`, which only new homes heed, now means both things for a throng. A 0.7.0 shard sets it without looking at its relays.

In a drill of 300 joiners, 215 had their second segment on top. Of the rest, 61 came before the relays were ready. A [real eighth](where-time-goes.md#the-fourth-round-the-whole-region) went from 702 to 437 for its joiners, who still took two low segments in the crowd's first 20 s. `homes-match` went from 559 and 790 to 487 and 570.

**Cost.** In Join, later promises lowered by the ceiling rose from 37 to 94 of 10,213. In one trial run, beside a rule that was not kept, a joiner's second segment was refused.

**Tests.** `LiveAdviceTest.aThrongsJoinerIsPromisedItsSecondSegmentBeforeItsRelaysHaveAnswered`, and `butNotWhileTheRelaysAreNew`.

## Why 0.7.0's median start is later (N96)

We split the starts of one new seed, 990401, by rung.

| Starts, and their median in ms | 0.6.0 | 0.7.0 |
|---|--:|--:|
| `homes-match`: on the top rung | 67; 470 | 492; 413 |
| ... on the lowest | 500; 125 | 75; 174 |
| ... all, and the run's downgrades | 125; 3,535 | 390; 693 |
| `caches-4x`: on the top rung | 22; 1,024 | 39; 844 |
| ... on the lowest | 19; 274 | 2; 231 |
| ... all, and the run's downgrades | 722; 5,005 | 834; 38 |

**A start on the top rung became quicker in both.** The median moved because far more start there. A top segment has 2 MB, which takes the two middle lines of `homes-match` about 570 and 285 ms by themselves.
So 143 ms can be had only by starting most viewers low, and 425 more low starts would add 1,460 to its 693. Nothing was changed.
`caches-4x` has some room, since its middle line needs 340 ms. We did not trace its starts.

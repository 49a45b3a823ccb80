# When half the boxes left, a live crowd was refused a segment, and stayed low for 20 s (N53)

Figures are refused / downgraded per 100,000, simulated unless said.

**Found by** a simulation of `crowd-close` on a new seed, 77302, which refused 358. The drop was found by the region's drills, where it is 340 of the downgrades.

**Cause of the refusals.** We printed each promise and refusal with what the home's relays held. The refusals that we read were all of one segment, which was published as the boxes left.
It had been promised because the relays had the one before. A relay that has gone, or whose parents have, says nothing, and no bid goes to it until it offers something.

The lowest rung goes down a tree first, so it shows which relays are still fed. In four runs of half that scenario, we timed how long a promised segment took to reach a relay of every stripe:

| At the promise, 2 to 4 s after publication | Promises | Took over 3 s | Over 7 s |
|---|--:|--:|--:|
| Every stripe had a relay with its lowest rung | 5,178 | 1 | 0 |
| Some stripe had none | 338 | 21 | 3 |

**Cause of the drop.** In a drill of a 256th of the region, 45% of the lowered promises had one relay left for some stripe. A promise needs two, but a home made do with one for 8 s after any answer from a shard that was behind.
A third were for segments that came down the trees 1 to 4 s late, and a sixth were tries that full relays held up.

**Fix.** From 2 s after publication, a throng's viewer counts on the segment before only if each stripe has a relay with this one's lowest rung. And it makes do with two relays, as a film's viewer does with two boxes.

| Paired seeds | Before | After |
|---|--:|--:|
| `crowd-close`, 77302 | 358 / 33,769 | 0 / 25,426 |
| Half of it, from 28 s, seeds 11, 12 and 14 | 0 / 15,486; 19,524; 20,343 | 0 / 12,400; 17,467; 16,648 |
| Half of `crowd-dense`, from 28 s, mean of seven seeds | 62 / 42,900 | 62 / 36,800 |

On the day's last build that seed gave 5 / 24,353, which is one request. Runs are chaotic, so the first row alone proves little. The first table is the evidence for the rule. The dense crowd's refusals range from 8 to 162 either way, and are not mended.

| Not kept | Gain | Why |
|---|---|---|
| Counting on any relay that has the lowest rung and the segment before, however late the segment is | With the second relay, 1,384 lowered promises became 418 in four runs of the small region | `crowd-dense` refused 777 for 43, and 40 for 18. In a real shortage the lowest rung flows while a stripe's top rung stands still for 10 s. |
| Promising on a single holder, in place of asking for a second | The same as asking | It adds a risk, and asking deletes a rule |

**Cost.** More asks reach a shard that is behind: at most one list for each viewer that has lost two relays of a stripe.

**Tests.** `LiveAdviceTest.andNotIfTheyShouldHaveThatAndDoNot` and `aViewerGetsTheTwoRelaysThatAPromiseNeedsFromAShardThatIsBehind`.

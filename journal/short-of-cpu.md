# Homes that are short of CPU

**Problem.** A drill that saturated its machine for a few seconds stayed at nine in ten refused or downgraded. On a cluster, machines with a third of their time stolen downgraded half their requests while they were half idle.
[`Strain`](full-hosts.md) was a switch with a hold. All homes on a processor saw the same sign, so all gave way, the load fell to a third, all came back, and the hold doubled.

**The model.** `Evening.onOneProcessor` puts 300 viewers' and 900 boxes' packets and timers in one queue, in virtual time. The lowest rung costs 0.3 of the top one there. Sources keep their pace, or slow down at a queue of 15 ms, as the real path does.
Each run is 48 s of shortage and 32 of relief, with one seed. Figures are refused / downgraded, in percent of the whole run, with sources that keep their pace.

| Capacity, as a share of the usual load | Any rung, no buffer: before | After | Named rungs, 24 s ahead: before | After |
|---|--:|--:|--:|--:|
| 1.3, all starting at once | 0 / 5.6 | 0 / 2.3 | 1.2 / 63 | 0 / 29 |
| 0.83 | 0 / 71 | 0 / 27 | 0.1 / 27 | 0 / 11 |
| 0.5 | 10 / 64 | 1.6 / 55 | 26 / 37 | 0 / 35 |
| 0.33 | 20 / 53 | 5.6 / 58 | 33 / 36 | 0 / 40 |
| 0.2, too little for the lowest rung | 59 / 32 | 39 / 29 | 34 / 36 | 14 / 34 |
| 3, with a third stolen in bursts | 0 / 8.2 | 0 / 6.2 | 0 / 0.1 | 0 / 0 |

## What each part gains

Each row leaves one part out of a late draft. Figures are means over the first four rows and both kinds of source.

| Without | Any rung | Named rungs | At 0.2 |
|---|--:|--:|--:|
| Nothing | 1.4 / 41 | 0.1 / 34 | 34 / 27 |
| A lasting share, which grows while the queue stands | 2.9 / 67 | 1.4 / 40 | 40 / 27 |
| Spacing bids by the queue's length | 3.2 / 37 | 4.5 / 32 | 46 / 16 |
| Measuring the queue every 250 ms | 1.9 / 45 | 0.2 / 40 | 37 / 28 |
| Counting 8 ms as a sign, once there has been one of 25 | 1.4 / 44 | 0.1 / 39 | 34 / 27 |
| Keeping a jam from starting meanwhile | 1.4 / 43 | 0.1 / 37 | 34 / 33 |

**The collapse with named rungs had a cause of its own.** Only a player that takes any rung gave up a top rung that it was trying. The others went on bidding for it, 200 times a second behind a queue of a second, and then promised it.
At half capacity every request was refused for good. A strained home now makes no optional bid for an upper rung, and promises none. That went in together with the spacing of bids, and the two took 28% refused to none.

## Not kept

| Tried | Result |
|---|---|
| No bids at all behind a queue of 300 to 600 ms | Nothing at 0.2, and a box that is always that late would never play. |
| No greetings during a rest | The same figures |
| Keeping the rung ceiling from learning under strain | The same means, though five starved seconds passed about 8 s sooner |
| Giving up reading ahead at half the share that lowers the rung | 2 points fewer downgraded, but 0.4% refused: buffers ran down together, and refilled together. |
| A queue that need stand only 150 ms, not 300 | 1.7% refused for 2.3, but a third more downgraded under steal |

**A wrong guess:** that the transport or the viewer made the saturated drill's extra work. Half of it was [the harness's](where-time-goes.md#what-a-request-costs).

**Still open.** The first seconds of a sudden shortage refuse most requests of players without a buffer, since all have begun on the top rung. Five starved seconds still take about 16 to pass, as the rung ceiling climbs.
Where sources slow down, a start at 1.3 downgrades more than it did (18% for 7.5). A mass start offers six times the usual load, since each viewer fills its buffer as fast as it can.

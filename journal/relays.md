# Relays: live in stripes, pulled through a tree

Figures are refused / downgraded per 100,000 in the simulator, seed 1. Runs are chaotic: a factor of two between settings means little.

## The problem

0.2.0 passed on whole segments, 1.6 s a level, so a crowd 4 s behind the edge got 0 / 9,543, and 7.5 Mbps got 0 / 13,871. Every shard seeded every rung of every
channel from the origin: 5,470 / 1,398 with many channels.

## The design

A segment is cut into up to four stripes, each with its own tree. A box becomes a relay when a viewer is sent to it, and fetches what it is asked for. A channel
starts on one anchor shard and spreads to the others at 30 relays a stripe. Nothing is copied on a guess, which is why `announce` no longer does anything.

## What mattered in live-sharp

| Step | Result |
|---|---|
| Stripes, with a relay's patience at 4 s | 1,461 / 5,382 (quarter) |
| Patience of 1.8 s. It took quarter live-close from 277 / 407 to about 5 / 3 | 1,296 / 5,690 |
| Over a dozen settings of fan-out, depth, roots, lead and memory | 752 to 3,360 refused |
| **A relay finishes a stripe that is under way, however late** | 117 / 613 |
| The best of 80 boxes is recruited, not of 24 | 41 / 150 |
| The best of 200 | 4 / 11 |

I spent most of the time on the tree's shape, and it was never the cause. Tracing one late relay showed it leaving a parent with three chunks of eight in hand, because
its patience counted from before the lease came. Its whole subtree then started again too.

## What failed

| Idea | Result |
|---|---|
| Fuller relays (70% for viewers, not 48%), before the fixes above | Quarter live-close 325 / 551 to 1,032 / 2,350 |
| One root in 9 relays, not 20 | The origin's burst made every root late |
| Marking a parent late and making its child a root | live-close 0 / 0.2 to 3.6 / 7.3, as extra roots filled the cap |
| Reserving inner relays for their children | No change |
| No new relay for a viewer in a hurry | 880 refused to 1,221 |
| Relays that hedge on a projection, as viewers do | All left their parents at once |

## Relays that outlived their viewers

Each relay fetched four segments beyond whatever it was asked for, also by another relay, and tried each for 20 s. After an overloaded crowd had left, relays kept each other
busy for a minute and starved viewers on demand. I took the random schedules that showed it for noise in `Restraint`, and tuned that for a quarter of an hour, although an audit had
already named the cause. A relay now looks ahead only for viewers, and drops a stripe 2 s after the last relay asked for it.

## Small crowds on a small cap

150 viewers in 8 s, on a 40 Mbps cap with 35% of boxes blinking or corrupt, refused 41,222; 0.2.0 refused next to none. Late relays sent viewers to new, cold relays, whose
roots emptied the cap, the lowest rung's among them. Keeping the last of the cap for the lowest rung, with a `Pressure` that lowers live viewers while many are still
looking with little time left, gave 11,728. That pressure took homes-match from about 50,000 refused to under 1,000 on its own seed, but on seed 1 it still tips over, at 25,108. It costs live-sharp about 100 downgrades. This is
still the worst regression from 0.2.0. A relay does not tell the shard which stripes it has, so a rescue is a guess; that is the thing to fix.

## A viewer at the edge

`tools/homes/run mixed` took 4 to 57% of a live channel from peers, against a mark of 90, though the relays had every segment within half a second. Printing each turn to an origin showed
that all came 0 to 40 ms after the publication, from fetches that had "waited" 1.7 s. They had been waiting for the segment to exist. The first guess, that a request with no holder turned too
early, changed nothing (9.5%). A viewer whose pool covers every stripe now gives relays the first second, unless it is late: 95.5%. live-sharp and many-channels gave the same figures with and without it,
since their viewers are further behind.

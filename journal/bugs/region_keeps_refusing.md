# A whole region kept refusing after its boxes had returned

**Not reproduced, and not explained.** It was [seen once](../many-machines.md), in the simulator at db2ae04: 1 to 2.4% of homes-region's requests, from ten seconds after half its boxes left.

These are the same scenario at e04b115a, with boxes, viewers, the live crowd, titles, the cap and the schedulers' datagrams scaled alike. Each kept the five promises.

| Share | Boxes | Shards | Requests | Refused | Downgraded per 100,000 |
|---|--:|--:|--:|--:|--:|
| 1/200 | 3,888 | 4 | 153,449 | 0 | 1,838 |
| 1/32, with as many shards as the whole | 24,306 | 16 | 959,261 | 0 | 2,116 |
| 1/8, with shards as large as the whole's | 97,222 | 2 | 3,837,021 | 0 | 2,705 |

The last took 31 minutes on four threads of a busy machine, in a heap of at most 20 GB. Time set that size, and not memory. The whole region has not been run again, so its promises are still not judged.

**The two causes that were suspected are unlikely.** The simulator's clock does not see a shard's work, so work that grew with the region cannot have refused anything. And each of 16 shards keeps
an eighth of 860,000 runs, well short of the 262,144 crowds beyond which a channel's was lost. `Census.isOutage` is not it either, since it ends when the boxes return.

**Where to look.** Downgrades grow with size. At 1/8 the outage made shards order 27,000 copies and relays in ten seconds, for a live crowd of 13,889. The origin then turned away up to 87,000 bids a second,
and still 32,000 at the end, against under 2,000 before. Nobody was refused for that, but it does not recover either. By reading, `Channels` counts only relays that are not in doubt, so a roll call makes
it replace those that are about to answer too; `Runs` waits. The old build was not run at these sizes, so they may simply be too small.

## A sixth, at ccaf7ef0

It had 129,630 boxes on three shards, and took 45 minutes on four threads of an overloaded machine, in about 32 GB. It kept the five promises. Of 5,115,859 requests it refused 8.7 in 100,000, and downgraded 910.
**One request was refused after half the boxes left, and none after they returned.** The other 446 came as the live crowd began, and were [another bug](crowd_counts_on_origin.md).

The origin again turned away about 5,000 bids a second to the end, against 30 before the outage. At 1/128, which refused nothing, bids were counted by kind. Nearly all were viewers reading a film's top rung ahead,
at the origin's lowest level, which displaces nobody. They fell from 255 a second to 86 within 80 s. So they are no sign of the refusals. The shards did enlist 10,586 relays in the outage's first ten seconds, and retired two thirds as many once the boxes were back.

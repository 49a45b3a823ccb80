# A whole region

**Problem.** `homes-region` is one of eighteen regions in the three storms: 777,778 boxes, 500,000 viewers, a live crowd of 111,111, and half of the boxes away for 50 s.
[It refused 446 in 100,000](many-machines.md) at db2ae04, still rising when its heap of 56 GB ran out after two hours. Its promises had never been judged.

**Method.** `hearthcast sim homes-region.toml --no-record --threads 14`, seed 1, at f79a8da4, on 14 cores of a Xeon. Java had `-XX:+UseParallelGC -Xmx88g -Xmn12g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders`.
It took 38 minutes for 3.9 billion events, and at most 36 GB outlived a full collection. The guess had been two hours and 84 GB. The options were not measured apart.

| | |
|---|--:|
| Requests | 30,694,304 |
| Refused | 1, which is 0.003 per 100,000 |
| Downgraded per 100,000 | 633; of live requests, 3,956 |
| Central bytes | 0.27% |
| Busiest second, as a share of the cap | 98% |
| Promises | All five kept |

The one refusal came as the live crowd joined, before the outage, and was not traced. Of 153,000 requests a second, 21,751 were downgraded 8 s into the outage, and 775 ten seconds later.
In four seconds sampled after the boxes returned it was 42, 219, 56 and 109, so nothing rises.

That build predates two changes to viewers: the use of other origins' room, and [asking a shard that has returned](upgrades-to-0.5.0.md). The region was not run again with them.

## Five million in 30 s

`final-huge` at sixteen times its size, with four schedulers, is a whole region: 277,778 join 363,200 viewers on 777,778 boxes. At 63bc2380, whose [changes for joiners](joiners.md) were then reverted, seed 1 refused none of 14,288,504 requests,
downgraded 1,054 per 100,000 and kept all five promises. It took 45 minutes on busy cores, in a heap of 60 GB.

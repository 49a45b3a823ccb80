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

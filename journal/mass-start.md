# A city starts together

**Problem.** A whole region refused 31% in its first ten seconds, and an eighth 0.4%. The eighth's schedulers had kept the whole region's datagram limit, so each viewer had eight times the room.
With the limit divided too, the simulator shows the collapse at a 256th of the region, in a run of a few seconds. It refuses nothing at the scenario's limit, and falls off a cliff just below.
The real shards were below it: in their first three seconds they passed 57 to 73% of the limit, on two cores that also compiled their code, collected a heap growing from 192 MB, and ran the test network's tunnel.

**The cause.** A first list needs four datagrams: the ask, the answer and two notices. Half the limit has room for that. Counting datagrams by kind showed where it went instead.

- A home that had measured no round trip asked again after 112 ms. A full queue takes 200, there and back, so every viewer asked at least twice.
- The answer left after its notices, and a full queue drops the end of a burst: 60 to 90% of answers, and a third of notices. Such an ask cost everything and gained nothing, and its home never heard that the shard was behind.
- Boxes whose viewer never came checked their routers' ports, which took about an eighth of the limit.

Refused per 100,000 in the first 16 s of a 256th, with one seed. The last two rows each add to the one with doubling pauses:

| | At 0.7 of the limit | At half |
|---|--:|--:|
| Before | 14,145 | 31,644 |
| Only: the answer leaves first | 3,546 | 8,474 |
| Only: a new home allows for a queue, 150 ms more | 1,178 | 24,181 |
| Both | 0 | 9,089 |
| **And asks that can wait do so while shards are behind** | **0**, with a third fewer asks | **8,167** |
| Not kept: also no checks of ports | 0 | 4,480 |
| Not kept: also pauses between asks that double | 0 | 3,507 |
| Not kept: also lists of one box | 13 | 4,557 |
| Not kept: the shard notices its queue twice as fast, and forgets it more slowly | 0 | 3,725 |

Checks of ports are how homes behind bare routers connect at all. Longer pauses take tries from a start whose scheduler is dead, which is far commoner than a start on half the schedulers' capacity.
The cost of what was kept is 150 ms for a home's very first ask, if that is lost or its shard is down.

**Wrong guesses.** That the shard only lacked the length of its queue, which a real socket tells it and the simulator does not. Told it, the shard refused 40,860 at half:
reading an ask to shed it costs this model as much as sending, so once asks alone fill the limit nothing is ever fresh. Only homes can keep their asks below that.
Shedding by the origins' late answers was not tried, since a slow origin would then stop all placement.

## On real machines, the shard was blind

The simulator's shard learns of its queue from its origins' late answers. A real one also asks its socket, and took any lateness beside an empty socket for a longer route. But a limit on a machine's packets, a drill's or a cloud's,
queues them outside the socket. So real shards sent full lists and every notice into a full queue, at the start and again when half the boxes left. **A busy shard now takes such a delay for the route only over about six seconds.**
The price is that a route which really grows by over 70 ms shortens lists for a few seconds.

| Refused in the first 10 s, % | Schedulers | Most datagrams offered to one in a second, of its limit | |
|---|---|--:|--:|
| The whole, before | 16 of 2 cores | | 31 |
| An eighth, with the changes above and porters | 4 of 2 cores | 1.01 | 22 |
| The same, with the whole's load on each shard | 2 of 8 cores | 1.85 | 1.5 |
| An eighth, once shards heed the queue | 4 of 8 cores | 1.22 | 0.18 |
| The whole, likewise | 16 of 8 cores | | 1.3 |

Each row is one run, and the fourth also had roots take [turns](turns.md). On two cores the shard's thread was starved by the test network's tunnel and the compilers, and three of four sockets dropped a quarter of what came.
What is left is mostly on homes' machines, which are 84 to 88% busy then, with cold code.

**Still open.** With porters and turns too, the simulator refuses nothing at half the limit, and 2,624 at 0.35. A scheduler that has just started runs cold code, and nothing rehearses it: one compiler thread alone had used 22 s of a core by 90 s.

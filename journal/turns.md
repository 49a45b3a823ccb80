# Turns: bounding what reaches an origin

## The problem

On real machines [a whole region refused its live crowd](where-time-goes.md#size-did-hide-a-fault). Each home decided alone to dial an origin, gave up after 0.6 s and dialled again.
Once the link's queue was longer than that, nothing connected, the roots starved, and the whole crowd dialled for good. Rests had been added in four places, and each only divided a number that grows with the homes.

## Options

| Option | Packets on the origin's link, with 611,111 homes in need | Outcome |
|---|---|---|
| Longer rests | Homes over the rest. Half a region with rests of 30 s was flooded again. | Removed |
| A bid by datagram, and a connection once admitted | Two a bid, for seven. Still 1.2 million for one try each, and a round trip more for all. | Not built: it divides, and does not bound |
| Roots keep their connection | Unchanged. They already did, and their packets wait in the same queue. | No gain |
| Only some passes are good | Bounded, but a pass is given up to 100 s before it is needed, and in a calm fleet 99% are never used. | Not built |
| One free bid, then one for each spacing | Bounded on average, but all 611,111 may come in one second. | Not built |
| **A turn for each bid, asked for when it is needed** | What the origin serves, plus what shards give | Built |

The excess now lands on shards, which grow with the fleet, as one small datagram each way. [The rules](../docs/protocols.md#turns) are in the manual.

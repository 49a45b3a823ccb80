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

## Making the simulator show it

The simulator had refused nothing, since a dial that its home gave up cost nothing. A bid now takes seven packets of the origin's link, or three if it is abandoned, and the origin's datagrams wait in the same queue.
**r128** is `homes-region` at a 128th, with `packets_per_s = 1250`, which is the cluster's two links to scale. **small** has 900 boxes, a live crowd of 500 and a link of 1,000 packets, and its origin is paused for 10 s.
Figures are refused / downgraded per 100,000, on one seed each.

| | Before | With turns |
|---|--:|--:|
| r128, behind a queue of 100 ms | 0 / 1,001 | Not run |
| r128, behind a queue of 60 s | **7,164** / 682 | **2.5** / 1,777 |
| small, behind a queue of 60 s, with the pause itself | 74,151 / 758 | 1,099 / 16,676 |

Behind the long queue the crowd is lost for good from the moment that half the boxes leave, just as in the drill of half a region. A link that drops what it cannot carry was never flooded at this size.
`peak_origin_bids_per_request` does not show a flood: it was 0.12 in the flooded run and 0.14 with turns, since it counts tickets, and a flooded origin gets none.

## Wrong guesses

| Guess | What happened |
|---|---|
| 1,000 turns a second are safe on any link, and a sixteenth of that is little | r128 stayed flooded. A dial that is given up behind a long queue also costs more than it seems: the origin's kernel repeats its half of the handshake, and each repeat gets a reset. Turns now open at a sixteenth of what the origin says, and fall to 16. |
| The shard's own measure of a late poll will do | It takes any trip for the route's own if its socket is empty, so on real processes no queue under 1.5 s was seen. Turns keep their own quickest trip. |
| **Roots are few, and need no turns** | They may take 40% of the cap, which is some 6,000 for a region, and there is no limit while a shard hears no origin. That fits the 3,000 to 4,000 tickets a second of the drill's settled crowd. Exempt roots kept a real link full, even at one bid a second each. They now take turns, ahead of all others. |
| A short queue is enough | Behind a link that is thinner than the cap, those who are served keep its queue as long as their own patience. Roots gave up as soon as they did. They now wait 3 s, once all origins have been silent. |
| One home's word that it got no answer is a sign | Among thousands, one has always lost a packet, and a shard's own queue makes its polls late. It now takes a quarter of the turns. That is from reading. |

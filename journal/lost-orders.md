# Orders that are lost

**Problem.** In [the whole fleet's first run](whole-fleet.md), 250 grants named a box that never got its order to relay. An order was one datagram, and nobody answered it. The shard learned of a loss only from the box's next beat, up to 25 s later.
Until then it counted the box as supply, and preferred it, since it had all its room.

**It was loss.** On one machine, with nftables dropping 1% of UDP, a fleet of 30,500 boxes had 25 such grants. Without loss it has none.

**It harms viewers, if enough orders go.** No wrong byte can come of it: the box tells each viewer that it has nothing, and the viewer asks again. But a tree can be all phantoms.
On a `Stage`, 60 viewers join a channel that has no relays yet. These are their first three segments.

| First orders lost | Downgraded, of 120: before; after | Viewers' bytes from the origin | Boxes ordered | Of those, relaying after 24 s |
|---|---|---|---|---|
| None | 0; 0 | 2%; 2% | 72; 72 | 72; 72 |
| A tenth | 0; 0 | 2%; 3% | 72; 72 | 65; 72 |
| A third | 0; 0 | 1%; 4% | 73; 72 | 50; 72 |
| All, as behind a full queue | **50**; 0 | **57%**; 9% | 175; 76 | 61; 76 |

| Option | Outcome |
|---|---|
| Name only relays that have confirmed | Not built. A channel's first viewers and each home that needs a relay of its own would wait for two more round trips, or go to the origin. |
| Have every order confirmed, and repeat it on a timer | Not built. It adds a datagram for each order, and most are given while a crowd has the shard congested. |
| A box that is granted what it lacks beats at once, and the shard drops the copy | That ends the phantom within two seconds, but a refusal and a loss look alike, and the tree is built again on other boxes. |
| **The same, and each beat has the stamp of the last order heard** | Kept. The shard repeats what was not heard, three times at most. It costs 8 bytes a beat. Without loss, it adds a datagram only for a grant on a copy that has just been dropped, or a beat that crosses an order. |

**Our first build left 1 of the 25.** It took any later order or fill for proof that earlier ones had come. Now only the same stamp or a listed copy is. A test shows that gap, but we did not trace that one grant to it. The next lossy run had 0.

**The check is as strict as it was:** a grant is wrong until its box has the order. So a shard that dies within about a second of losing one still leaves a wrong grant. Boxes of 0.6.0 send no stamp, and are dropped at their next beat as before.

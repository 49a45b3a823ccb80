# What a live title must hold

**Problem.** The catalogue gives a live track no length, so an origin wanted whatever the keepers in reach had. Six cases on real processes lost a
recording, or hid its loss, while `status` passed. The rule that is wanted: whenever all origins are healthy, any one disk may go.

**Choice.** The signed index already lists every segment, with its edition. `Inventory` reads it, and repair, health, retirement, purging and the
publisher's end go by it. What is hard is knowing that an index is the newest. There are three proofs:

| Proof | Why it holds |
|---|---|
| It is the end | No edition goes on after its end, so an origin with a whole recording is healthy alone |
| The publisher sent it within three segments or 6 s, with none missed since the last count | That publisher keeps and supplies whatever has one copy |
| The origin is level with every witness | Nobody else can have more |

The witnesses are all origins after a start or on becoming a keeper, and from then on the keepers since it was last sure. So a new channel costs no calls to the
other origins of a large cluster.

**Not chosen.** These were rejected by argument, and none was built.

- Asking one other keeper: two empty ones vouch for each other.
- Comparing again only with the origin whose count has changed: B is level with an empty C, C copies from A, and A loses its disk. B then agrees with A, and C has the only copy.
- Having the published edition's keepers hold the inherited segments too: each takeover would copy the whole window, while reads and trims go by each segment's own edition.
- Recording the newest index in the catalogue: a channel must run and end while control is down.
- Having uploads answer with their holders: the publisher has to ask later anyway, since disks are lost, and asking works with origins of 0.5.0. It costs up to a second when a cut begins.
- Holding each live upload to two copies: one origin's outage would stop every channel.

**A mistake on the way.** The first version counted every inherited segment that the index lists. But an overtaken publisher may trim a few more before it hears of the takeover, and
an origin forgets trims when it restarts, so it would have stayed unhealthy for good. What has slid out of the earlier edition's own last index is now wanted only if another origin has it.

**Costs.**

- The keepers of a channel that has stopped without an end are unhealthy while a witness is silent, and that witness cannot be retired until it answers, if only from an empty disk.
- A keeper is unhealthy for as long as the index lists a lost segment, which on a sliding window is two minutes or more.
- An event that ends with one origin or site in reach takes two minutes longer, and exits with 1. While there is only one, the publisher writes the stream to its own disk.

**What is left.** For a few seconds after a publisher dies, a keeper that has just been cut off still takes it to be running.

**Test.** `RecordingsTest.wheneverAllAreHealthyAnyOneDiskMayGo` takes real origins through seeded takeovers, ends, stops, cuts, additions, retirements and disk swaps, and counts the copies on their disks after each step.
On the code before the inventory, the parent of 35be1a28, seeds 2 and 3 of CI's three fail, after steps 18 and 23.

A run of seeds 4 to 1,003 was cut short for lack of time, on a machine with a load of 300 or more. Of them 739 ran at 1489b13f, and another 56 once the catalogue told of ends. None failed; 205 were not run.
Which those were was not recorded, so seeds 1,004 to 1,208 were run in their place. 190 passed, none failed, and 15 were cut off by the time allowed.

## Details, as of 0.6.0

A keeper must hold what a live title's newest signed index lists, including the segments of editions that were [taken over](../docs/publishing.md#a-standby). It knows that its own index is the newest if that
is the end, if the publisher is still sending them, or once it has compared its disk with every origin that may have kept the title.

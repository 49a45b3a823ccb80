# A live playlist stood still if no scheduler heard the origins

**Found by** reading, as what was left of an earlier fix. A model tester of relays suspected the roots.

**How it showed.** In a test, a home that could reach the origin got no new index. Roots that were ordered during the cut never caught up, so all viewers took the channel from the origin.

**Cause.** Only shards told homes where an edge is.

**Fix.** An origin answers an `Ask` with the edge alone. A home asks up to four if no shard has a current edge and one says that it does not hear them all, so a channel that merely stands still sends no viewer there.
A root that is told nothing for four periods asks its origin once a period. Asking once in four left an eighth of the bytes to the origin.

**Cost.** The answers share the tenth of an origin's share that greetings may take. While an origin is down, a probe of a channel that stands still waits for it for one ask's time. An origin of 0.5.0 counts such asks as refused datagrams.

**Left.** A shard that has never heard of the channel enlists no relays for it.

**Tests.** `FollowerTest.theIndexMovesOnWhileNoSchedulerHearsTheOrigin` and `SmallTreesTest.rootsThatAShardOrdersWhileItHearsNoOriginFindTheEdge`, both seen to fail first.

# Servers kept the live edge of an id's earlier edition (K26)

**Found** by reading, in [the design of nonces](../nonces.md).

**How it showed.** On a `Stage`, an id went to another edition, as after a restore of control. Every home was told that its edge was at 700, where it was at 7.

**Cause.** Origins and shards keep the highest number by rendition, and each repeat kept it fresh for good.

**Fix.** An origin's edge belongs to an edition. A shard may hear of the change before an origin does, so forgetting once would not do: under an id that has changed hands, its edge falls whenever no origin has named it for 2 s.

**Test.** `CutOffServersTest.serversThatStayUpThroughARestoreForgetTheEdgeOfAnIdsEarlierEdition`, seen to fail first.

**Cost.** One look at the catalogue for each announced edge.

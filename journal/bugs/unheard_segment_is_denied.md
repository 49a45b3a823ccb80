# A published segment was refused as not published

**Found by** reading, after a model tester of the core under faults saw doubtful reasons. Those were not traced, and may have another cause.

**How it showed.** In a test, the origin was silent to both the home and its shard.

**Cause.** The home went by the last edge that it had heard.

**Fix.** It gives another reason if the segment is due by the clock, the origin is unheard, and the shard has named no edge.

**Tests.** `ReasonsTest`, seen to fail first.

# A box was unhealthy for ten minutes after its disk was freed

Part of K49, seen once by a model tester of clients' records.

**Cause.** Only a timer ended the trouble.

**Fix.** It also ends once the cache and the free space together have grown by the largest segment. Free space alone would not do, since the cache makes some by shrinking. A quota does not show there, and keeps the timer.

**Test.** `CacheRoomTest`.

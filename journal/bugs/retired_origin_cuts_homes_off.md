# Retiring an origin sent homes to it

**Found by** a model tester of the cap.

**How it showed.** Homes that had not polled since got 503 to all 28 requests, beside a healthy origin.

**Cause.** A pass named its origin by its place in a list that leaves retired origins out.

**Fix.** An answer ends with the origin's address and a hash of the shard's list of shards, and `Origins` goes by addresses. A home asks for the directory if it lacks that address, if the shard hears an origin that the home cannot reach, or if shards are called down in another list than its own.

**Tried or considered.** Keeping retired places would miss moved origins. A longer pass would have made answers longer than the asks of 0.5.0. The numbers that stand for servers without IPv4 still shift when one is retired, so there a home may lose one try before it asks for the directory. Numbering them anew was written and taken out: an upgraded control could have signed two layouts under one version.

**Cost.** Asks and answers are up to 14 bytes longer. A home of 0.5.0 does not pad for them, gets the answer that it knows, and keeps the bug.

**Test.** `OldDirectoryTest`: a retired origin, a moved one, and a longer list of shards.

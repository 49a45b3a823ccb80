# A site that was cut off from the others froze a live channel

**Found by** a model tester of the record of requests.

**How it showed.** Five homes of eight stood still for a whole 60 s cut, and were given an old playlist with 200. Two sites of three were well.

**Cause.** The cut-off origin kept repeating its last edge, and `EdgeProbe` took any edge as final. That origin also called the healthy shard down, which each answer passed on.

**Fix.** A home keeps each edge with its age. Only one that has moved within a segment and a quarter is final. Otherwise the probe asks up to four other schedulers and one abroad, suspect or not, and avoids a shard that proves to be behind. A shard calls another down only if every origin that it hears agrees, and it hears at least half. A pass is good at any origin, so a home takes it to the others once its shard names only those that it is avoiding.

**Tried or considered.** Silencing an origin that reaches no other would silence the last survivor. Counting origins is not enough either: with two sites, each is half. Asking only two others failed one seed in 300: three sites of four were cut off, and a home drew only those three times in a row.

**Cost.** While a channel stands still or has ended, a probe is up to six asks, and waits a few tenths of a second for a dead scheduler. A home that reaches only cut-off schedulers still cannot tell that from a stalled encoder.

**Test.** `CutLinksTest` makes seeded cuts, whole sites and single directions; 24 of its first 40 seeds fail on the parent of the fix, 97a75ee3, as a second run confirmed. Seeds 1,000 to 1,999 were run once at 1489b13f, and all passed. Also `CutOffServersTest.oneOriginsWordDoesNotMakeAShardDown` and `aLiveSegmentIsFoundAtAnOriginThatNoShardHears`.

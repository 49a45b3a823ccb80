# A root that could not reach the origin starved its tree

**Found by** a model tester of relays.

**How it showed.** Six viewers got 12 of 60 segments, and none of seven other boxes became a root.

**Cause.** A shard counted a root for as long as its box beat.

**Fix.** A root that is two segments behind, with no origin answering, says so in its beat after two more periods. The shard dismisses it, and takes that box as a root last for ten minutes.

**Tried or considered.** A root that merely resigned would be chosen again, as the best box. Judging by its newest segment alone would dismiss every root when an origin is full or has just returned. So a root that is answered, but whose own line is too slow, still stays.

**Test.** `RelaysTest.rootsThatHaveLostTheirWayToTheOriginAreReplaced`.

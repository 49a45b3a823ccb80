# An origin that had been paused or cut off said that sound shards were down

**Found by** a model tester of the core under faults, from reading. It was shown on a fake clock, not on real processes.

**How it showed.** The first shard that such an origin heard again was told that all the others were down, and its homes would pass them over for 32 s.

**Cause.** An origin allowed shards time to be heard only after its own start.

**Fix.** It allows the same time whenever it has heard no shard at all, or has itself stood still.

**Cost.** A shard that really went down meanwhile is reported 1.5 s later.

**Test.** `OriginOutageTest.anOriginThatWasCutOffBlamesOnlyAShardThatStaysSilent`, written first and seen to fail. No test pauses the origin.

# A scheduler that could not hear the origins had the last word on a live edge

**Found by** the model tester that checked a record of requests against the promises.

**How it showed.** While one of two schedulers was cut off from the origins, its homes could not start a channel, or watched a playlist that stood still.

**Cause.** Such a shard answers with no edge. `EdgeProbe` took any answer as final.

**Fix.** An answer without an edge sends the probe on to the next shard at once, for up to three schedulers. The shard is not marked as suspect, since all give that answer for a channel that has not begun.

**Cost.** A probe for such a channel costs up to three asks.

**Test.** `CutOffServersTest.everyHomeLearnsTheEdgeWhileOneSchedulerCannotHearTheOrigin`.

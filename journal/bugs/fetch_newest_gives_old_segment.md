# `fetchNewest` gave the last segment that the home had heard of

**Found by** a model tester of the gateway and the library.

**How it showed.** Of three channels polled from segment 0, one gave the same segment for 40 s.

**Cause.** `Asker` kept edges without their age, and a shard was asked only if no known segment would do.

**Fix.** An overdue edge, or a relay's overdue claim, is probed before it is fetched. If no scheduler answers, the request is refused.

**Cost.** Opening a channel that has ended takes a probe more.

**Test.** `FollowerTest.aRequestFromTheStartGetsTheNewestAndNotTheLastThatWasHeardOf`. With one channel it passed without the fix, since the pool's own asks renewed the edge.

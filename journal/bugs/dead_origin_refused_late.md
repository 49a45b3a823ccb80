# With the only origin dead, a refusal was late and blamed the cap

**Found by** a model tester of players. **The reason is fixed, and the lateness is open.**

**How it showed.** Each 503 took 6.4 s and said that central was at its cap, ten seconds after the only origin had been killed.

**Cause.** Only an origin's own word made a segment `UNAVAILABLE`, and all else was `NO_CAPACITY`.

**Fix.** If no box has the segment, and every bid at an origin had its connection refused, the reason is `UNAVAILABLE`. An origin that is silent may be overloaded, and keeps the old reasons.

**What is left.** The refusal still comes at the deadline, not within 2 s. A refused connection is also what a restarting origin gives, and a request that waits gets its segment, where
many players skip one that is refused. Ending requests early once origins had refused for 6 s was considered, and not built: a home's first request would still be late, and a
patient one would no longer outlast a restart. A real fix needs shards to tell homes for how long an origin has been gone, which is a new field on the wire.

**Tests.** `OriginOutageTest.anOriginThatTakesNoConnectionIsNotSaidToBeAtItsCap`, written first and seen to fail. `aRequestWaitsForAnOriginThatIsRestarting` pins what a fix must keep.

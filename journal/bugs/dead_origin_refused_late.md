# With the only origin dead, a refusal was late and blamed the cap

**Found by** a model tester of players.

**How it showed.** Each 503 took 6.4 s and said that central was at its cap, ten seconds after the only origin had been killed.

**Cause.** Only an origin's own word made a segment `UNAVAILABLE`, and all else was `NO_CAPACITY`.

**Fix of the reason.** If no box has the segment, and the latest bid at an origin had its connection refused, the reason is `UNAVAILABLE`. The first version asked that of every bid, and put
"a source had begun" first. So an origin that was killed in mid-segment still gave `NO_CAPACITY` or `TOO_SLOW`, as a model tester of the fixes saw once.

**Fix of the lateness.** A refused connection is also what a restarting origin gives, and a request that waits gets its segment, where many players skip one that is refused. So the home must know how
long the origin has been gone. That was first thought to need a new field on the wire. But a pass already says what its origin can spare, which is nothing for a silent one, and a number below zero now gives the seconds for which all have been silent.
Older homes read it as no room, and older shards never send it.

An on-demand request ends early if it was made after 8 s of such silence, its own bid was refused or unanswered, a search of 1.2 s found no box, and no lower rung could stand in.
The wait goes by the pool's age and not the request's, since the gateway asks twice.

**Cost.** A request that is made more than 8 s into an outage no longer waits for its end, however patient it is. Live requests wait as before.

**Shards that started later.** A shard that had started since the origin died gave no pass at all, so its homes were still refused at their deadline, as `NO_CAPACITY`: after 18.4 s of virtual time, against 1.2 s.
While none of the listed origins has ever answered, a shard now counts them as silent since its first poll. So an origin that only such shards cannot hear serves too. One that was never heard beside one that was gets no pass, as before.

Those passes end by the shard's own calendar, as it has no other. If that is behind by over 100 s, the origin turns them away, and the home needs another ask. If it is ahead, they last longer, still under the cap and revocation.
The cost above now also falls on a cluster whose origins all start over 8 s after its schedulers. With a request of 20 s for a fixed rung every 0.1 s, an origin that came 2, 4, 7, 10 and 15 s late cost 0, 0, 0, 9 and 59 refusals, against none.
Requests of 4 s lost 0, 12, 42, 81 and 140, against 2, 23, 52, 81 and 131. Those that take a lower rung lost none of 20 s, and fewer than before of 4 s. With the shards' calendars an hour behind, those of 4 s lost about as many as before, up to 7 s.

`shardsThatStartedAfterTheOriginDiedRefuseAsSoon` and `anOriginThatNoShardHasEverHeardStillServes` were seen to fail first, and `aRequestWaitsForAnOriginThatStartsJustAfterItsShardsWhateverTheirCalendars` pins what must be kept.
The first of them passed as first written, because the new shards got an answer that the origin had sent just before it died.

**Tests.** In `OriginOutageTest`: `anOriginThatTakesNoConnectionIsNotSaidToBeAtItsCap`, `anOriginThatIsKilledInMidSegmentIsNotSaidToBeSlow` and `whatOnlyALongDeadOriginHasIsRefusedWithinTwoSeconds` were written first and seen to fail.
Three more pin what the fix must keep. Of those, `aRequestWaitsForAnOriginThatIsRestarting` is stricter than it was, since its origin is now silent to shards too. The case's three refusals took 1.4 s each, and its control held.

On real processes, with schedulers that restarted after the origin's death, the first 503 took 1.6 s and said `UNAVAILABLE`, against 6.6 s and `NO_CAPACITY`.

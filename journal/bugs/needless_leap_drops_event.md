# An idle standby made an origin's restart drop an event's past

**Found by** a model tester of earlier suspicions.

**How it showed.** An `EVENT` had a standby, and the only origin was stopped and started. The playlist went from segments 0 to 7 to three from number 100,008.

**Cause.** Only control's count of standbys could rule out a takeover, and it counts those that merely wait. For the same reason a takeover with one origin away leapt if the standby had ever been restarted.

**Fix.** After clean restarts the publisher [stays in its edition](../origin-runs.md). If some origins are still starting, and a leap would drop an event's past or a window of a minute, it waits 30 s for them.
At a takeover, one keeper that vouches for the term of the last index shows that nobody wrote later, since a claim needs every keeper. It then grants no more claims, so nobody can. Sealing it would have shut out a publisher that is well. Indexes now note their term.

**Tests.** `LiveOriginsTest`, from `aPublisherGoesOnInItsEditionWhenEveryOriginHasRestartedCleanly` on; `HandoverTest.earlierStandbysCostNoLeapOnTheLastWritersEncoder` and `aLongPastIsWorthAWaitForOriginsThatAreStillStarting`.

**Cost.** Such a channel stands for 30 s, not 2, if all origins stop and only some return.

**Not fixed.** When every origin crashes under a channel that has had a standby, it still leaps.

# A longer route to the origins passed for a scheduler's own overload

**Found by** a model tester of the core under faults, from an earlier tester's reading.

**How it showed.** After the round trip to the origins had grown by 120 ms, an idle scheduler ordered no copies for minutes, and central carried everything.

**Cause.** A shard takes a poll's trip beyond the quickest for time in its own queue, and let the quickest rise by only 15 ms a minute.

**Fix.** An answer that was read from a socket with no queue shows the route exactly, and replaces the quickest. A minimum over the last seconds was not chosen, since it would lose the signal in an overload that lasts.

**What remains.** Only Linux's sockets tell whether they have a queue. Elsewhere it drifts as before.

**Test.** `SignsTest.aLongerRouteToTheOriginIsNotTakenForTheShardsOwnQueue`.

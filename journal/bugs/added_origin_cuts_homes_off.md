# Homes kept going back to an origin that could not serve them

Also cut_origin_refuses_live.

**Found by** a model tester of the core, and the one that checked a record of requests against the promises.

**How it showed.** After an origin was added, homes that had not polled yet were refused everything as `NO_CAPACITY`. And an origin that was cut off from the publisher
cost live segments, as `UNAVAILABLE`, which a dead one did not.

**Cause.** A pass for an unknown origin was dropped in silence, so the next ask brought the same one. A home remembered one failed origin, and forgot it at any success elsewhere.
It then had to ask for another pass each time, which `Search` allows ever less often, while a live download rested for up to 12.8 s.

**Fix.** An origin that is unknown or silent is avoided for 30 s, and there may be several. An unknown one also makes the home doubt its directory. The home keeps its last pass for each origin,
and turns to another at once. If it has none, it asks outside its usual allowance, and does not wait on the silent origin a second time. A missing live segment is asked of two origins before each rest.

**Failed try.** Any origin can check any pass, so the first version took the same pass to the next one in the directory. That also tried origins which the shards knew to be dead,
and `HomeTest.aPassForAnotherOriginIsAwaitedOnlyOnce` caught the delay.

**Cost.** With several origins, a live segment that is asked for too early is asked for twice as often.

**Tests.** `OldDirectoryTest.aHomeThatIsSentToAnOriginThatItHasNotHeardOfAsksForTheDirectoryAndPlaysFromTheOldOne`, and the two stories of origins in `CutOffServersTest`.

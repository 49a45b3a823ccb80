# A late start lost all before its 64 newest keys

**Found by** a model tester of events and origins.

**How it showed.** The recording began at segment 152 of 300. One old key that failed once would have done the same.

**Cause.** Keys and maps were all read before the channel started, so their number was limited, and the past ended there.

**Fix.** Older ones are promised like their segments, under a prefixed name that needs no version, and each is read before its first segment. A gateway holds a request for one, and then gives 503. One that cannot be had costs only its segments. If the source says that both the oldest and the last unread key are gone, the programme still begins after them.

Reading all at the start was the smaller change. But 5,000 fetched keys at 50 ms each would have held the edge for four minutes.

**Cost.** A home of 0.7.0 gives 404 for a key that is not read yet.

**Test.** `GrowingPastTest.aLateStartHasAllThePastOfAnEventWithManyKeys` and `oldKeysDoNotHoldTheEdgeUpAndAreAskedForAgain`.

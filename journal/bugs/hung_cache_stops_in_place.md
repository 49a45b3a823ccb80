# An origin whose disk hung on writes went deaf

Also `hung_origin_goes_deaf`.

**Found by** a model tester of the core under faults.

**How it showed.** Under `fsfreeze`, an origin refused every uncached segment of an in-place title, and `/health` and `/metrics` timed out. A live channel's trims did the same, and the origin then refused a film that it could read, as the last one left.

**Cause.** The cache's writes, the admin routes and repair made file calls on virtual threads. Such a call holds its carrier, so once as many hung as there are cores, no virtual thread ran: no search, listener, probe or poll.

**Fix.** Routes, searches and repair now call the disk on platform threads. Routes that write and routes that read each have 512 at most, and answer 503 beyond that.
A search waits 2 s at most for its segment to be stored, stores none while a write takes longer, and such writes count for the origin's health (`SpareWrites`).

**Tests.** `HungOriginTest.anOriginAnswersThoughMoreWritesHangThanItHasCores`, seen to fail first. `SpareWritesTest`, written with the fix.
The second was later seen to fail with writes begun behind a slow one, and with writes hidden from the origin's health; with the write on the caller's thread, it hung until it was stopped after 30 s.

**Cost.** A handover between threads for each call of a route and each search. While the disk is slow, in-place segments are read from their source again.

# bad_requests_pass_cap

**Found by** a model tester of shards and the cap. It is the second half of N16.

**How it showed.** Under a cap of 0.5 Mbps, calls that were not HTTP drew 1.46 Mbps from the schedulers, and `Expect: 100-continue` drew 0.76. They need no key.

**Cause.** The JDK's server writes its 400 and 100 before any handler runs.

**Fix.** [`Listener` is on Netty](../doors.md). The 400 is an error like any other, and passes the limiter. No 100 is ever sent. A TLS port sends nothing, not even an alert, until a handshake has been paid for.

**Cost.** curl waits a second before it sends a large body.

**Tests.** `ListenerTest.noErrorPassesItsLimiter` and `aCallerThatExpectsAnInterimReplyGetsOnlyTheLast`; `SocketEndTest.nothingLeavesBeforeItIsOpened`.

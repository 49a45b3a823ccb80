# lossy_enrolments_pass_cap

**Found by** a model tester of shards and the cap.

**How it showed.** With 45% of control's packets lost, 60 enrolments a second took central egress to 2.26 Mbps under a cap of 2. Control sent 2.7 MB and charged 0.7.

**Cause.** `EnrolmentGate` charged fixed sizes, and the JDK's server hides its sockets, so nobody saw what Linux sent again. The directory's replies had the same gap.

**Fix.** [`SocketEnd`](../doors.md) reads each connection's retransmissions every 100 ms while any byte is unacknowledged, and charges them: at control to its reservation, and at a scheduler to the directory's share.
A socket is closed only once all has arrived, or else by a reset, since a closed one would go on sending unseen.

**Cost.** On that way 872 of 1,500 calls were served, and the rest were turned away. As at an origin, a sudden rise in loss is charged just after it is sent.

**Test.** `SocketEndTest.whatTheKernelSendsAgainIsChargedOnceAndTheSocketStaysUntilAllHasArrived`. The kernel's side is shown only by the case.

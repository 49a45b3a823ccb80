# A trial on the IPv6 loopback earned nothing

**Found by** a model tester of credit.

**How it showed.** 12.8 MB were played from a box, and none credited.

**Cause.** The loopback was excused only among homes with a global prefix, so `::1` passed for a router's public address.

**Fix.** Homes on a loopback are never one household.

**Test.** `CandidatesTest.aTrialOnTheIpv6LoopbackEarnsThoughItsMachineHasARouter`.

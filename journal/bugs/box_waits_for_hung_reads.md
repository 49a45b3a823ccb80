# A box whose reads hung waited for each cached segment

Part of K77, from a model tester's reading.

**How it showed.** Each such segment lost a quarter of its deadline, and `/health` passed.

**Cause.** Every read was timed by itself.

**Fix.** The time for which all readers have been stuck counts against a new read's patience. After 10 s `/health` says so. The box still offers its slots.

**Test.** `RolesTest.aDiskWhoseReadsHangIsReportedAndNoLongerWaitedFor`.

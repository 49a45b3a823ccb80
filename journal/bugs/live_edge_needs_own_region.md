# A channel stood still when its viewer's region had no scheduler

**Found by** a model tester of the core, from reading.

**Cause.** The manual says that viewers then use other regions' boxes. But a gateway asks a shard for the live edge at each reload of a playlist, and `EdgeProbe` asked only the home's own.
So the playlist stopped at once, while the grants were still good.

**Fix.** After two silences, each further ask also goes to a shard of another region, unless `inbound_mbps` is 0.

**Cost.** Each reload waits for those two silences, about 0.4 s. A live player with a fallback may now stay with the gateway, as an on-demand one does whose fetch is answered from another region in time.

**Test.** `CutOffServersTest.withItsRegionsSchedulersGoneAHomeLearnsTheEdgeFromAnotherRegionIfItMayUseOne`, written first. It was not run on real processes.
With the ask of another region taken out of `EdgeProbe`, it was seen to fail for the home that may use one.

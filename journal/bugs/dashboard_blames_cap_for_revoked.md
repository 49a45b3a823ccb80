# The dashboard blamed the cap for a revoked home

**Found by** a model tester of the operator's tools.

**How it showed.** A sampled home's refusals, all `REVOKED`, were put down to boxes and the cap, and were on no chart.

**Cause.** The page listed the reasons that are no shortage, and the list was short of two.

**Fix.** It lists the two that are one. The header names a revoked home or a lost segment, and the chart has every reason. The demo's player no longer names the cap for a lost segment.

**Failed try.** That alone left the case broken: a gateway now refuses a revoked home's player before any fetch, so no reason was counted. It counts those as `gateway_revoked`.

**Tests.** `DashboardPageTest.aRevokedHomeIsNoShortage` and `aLostSegmentIsNoShortage`, seen to fail first, and `aRevokedGatewayRefusesWithoutAFetch`.

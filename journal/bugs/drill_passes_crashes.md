# A drill passed though its servers crashed

**Found by** a model's reading of the tests; see [weak tests](../weak-tests.md), 15.

**How it showed.** Up to ten servers could end by themselves, receipts could stay unanswered, and hosts could stay silent. Each left a warning, and status 0.

**Cause.** The status came from the record alone.

**Fix.** The drill still runs to its end and writes its report. It then names each of these, and exits with 1. The audit has a rule
`servers_stay_up`, which reads the crashes in `load.json`.

**Test.** `DrillCrashTest` kills a scheduler behind the drill's back. The other two conditions have no test.

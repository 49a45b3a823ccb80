# With control down, an origin's restart froze every live channel

**Found by** a model tester of earlier suspicions.

**How it showed.** Control was down, and the only origin was stopped and started. It served titles on demand, but 40 s later the channel had not moved.

**Cause.** A restarted origin took no upload until another vouched for the term, and the only other way on was a new edition from control.

**Fix.** The publisher finds by the [origins' runs](../origin-runs.md) that no disk has gone back, and says so in its upload.

**Tests.** `LiveOriginsTest.aPublisherGoesOnInItsEditionWhenEveryOriginHasRestartedCleanly`. The two after it show that copied disks and crashes are still doubted.

**Cost.** 17 bytes for each origin in an upload's query, up to eight ids in a probe's answer, and one flushed file at a stop.

**Not fixed.** After every origin has crashed, the channel still needs control. The design's entry says why nothing else can tell.

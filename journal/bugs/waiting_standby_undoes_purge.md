# A standby that waited beside a recording undid `purge`

**Found by** a model tester who judged records of the core.

**How it showed.** The standby's encoder had stopped without an end. Seconds after `purge`, its whole event played under that name.

**Cause.** A waiting standby had no edition whose loss it could notice, and only the recording kept it from starting.

**Fix.** Control refuses to list a name that was [removed after its publisher began](../removals.md), and the publisher exits with 0 in any state.

**Cost.** A standby for the next event has to be started again after the last one is purged.

**Tests.** `ChannelTest.andAStandbyThatWaitsBesideARecording`.

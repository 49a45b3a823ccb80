# The dashboard stood still after its calendar was set back

**Found by** a model tester of the operator's tools.

**How it showed.** With the calendar set back five minutes and every server killed, an open page stayed green.

**Cause.** The page asked for frames later than its newest, and took an answer without any for a good one.

**Fix.** A new frame replaces any that claim to be later. A page whose newest frame the dashboard does not have gets them all, which also covers a restart.
After about 10 s without a frame, for whatever reason, the header says that the figures are old. A server that has not heard control for 30 s, while control can commit, is listed as unhealthy.

**Cost.** A step back loses as much of the charts' history.

**Tests.** `HistoryTest.aPageGetsNewFramesAfterTheCalendarIsSetBack`, and `figuresThatStandStillAreCalledOld` and `aServerThatIsCutOffFromControl` in `DashboardPageTest`, seen to fail first.

# A waiting standby took the finished event (also waiting_standby_runs_out_of_heap)

**Found by** a model tester of live channels.

**Showed:** A standby beside a finished playlist began the next event with all of the last. With a long recording it ran out of memory first.

**Cause:** While it waited, each poll took 32 MB more, and nothing was sent.

**Fix:** It only looks until the channel is to start, and then makes a fresh stream. A track also takes no more while 32 MB of it are unsent.

**Test:** `StandbyTest.aStandbyBesideAFinishedEventReadsNoneOfItAndAirsOnlyTheNext`, for HLS and DASH.

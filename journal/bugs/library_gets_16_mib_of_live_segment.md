# The library got only 16 MiB of a live segment

**Found by** a model tester of live channels.

**Showed:** Segments of 18 MB came through `ViewerClient` cut short, with no error.

**Cause:** The rest went to track 1, which only the index tells.

**Fix:** A live segment stays whole up to the 32 MiB that can be stored. A larger one is split along its own track, as on demand. Splitting at 16 MiB would put the rung out of step with its ladder for the rest of the run.

**Test:** `StandbyTest.aSegmentThatIsTooLargeToStoreWholeLiesOnItsTrackInOrderAndSurvivesATakeover`.

**Cost:** a live track declares 32 MiB as its largest segment, which doubles the most that one lease can earn.

**Left:** what a file gains after it was listed still goes to track 1, so the library does not get it. On its own track it would come out of order, or put the rung out of step.

`LiveCdnTest.theTrackThatTheLibraryReads...` shows that, and is expected to fail.

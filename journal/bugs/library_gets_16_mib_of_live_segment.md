# The library got only 16 MiB of a live segment

**Found by** a model tester of live channels.

**Showed:** Segments of 18 MB came through `ViewerClient` cut short, with no error.

**Cause:** The rest went to track 1, which only the index tells.

**Fix:** A live segment stays whole up to the 32 MiB that can be stored. A larger one is split along its own track, as on demand. Splitting at 16 MiB would put the rung out of step with its ladder for the rest of the run.

**Test:** `StandbyTest.aSegmentThatIsTooLargeToStoreWholeLiesOnItsTrackInOrderAndSurvivesATakeover`.

**Cost:** a live track declares 32 MiB as its largest segment, which doubles the most that one lease can earn.

**What a file gains** after it was listed went only to track 1, so the library did not get it. Two changes narrow that:

- A newest segment that ends inside a packet or a box is waited for, until the next is listed or its own duration has passed. That also spares the gateway's players the short one.
- Otherwise, a rendition that is in no ladder gets the rest as its track's next segment too.

`LiveCdnTest.aSegmentThatIsPlainlyUnfinishedIsWaitedFor` and `theTrackThatTheLibraryReads...` were seen to fail first. The cost is a segment's delay for a packager whose files never end on a packet.

**Left:** a rung of a ladder whose file looks whole, as when it is encrypted or cut between two fragments, and a file that grows after its successor was taken. The rest on its own track would put the rung out of step,
and homes on an older catalogue would then step down to another moment for minutes. Having the library read the index would not help a viewer at the edge, who has the segment before it grows.
Holding every segment until the next is listed would, but delays every channel by a segment. `soHasTheTrackOfARungThatViewersStepTo` is expected to fail.

# `PART-TARGET` changed during gaps

**Found by** a model tester who tried other projects' bug reports.

**How it showed.** A constant 0.33334 became 0.334 while no parts were stated, and the hold-back changed with it.

**Cause.** The index has the target in microseconds and the catalogue in milliseconds. A source's own changes were passed on too.

**Fix.** The gateway always rounds up to milliseconds. The publisher, and its successor, change a playlist's target only to allow longer parts.

**Cost.** After a source shortens its parts, players keep the longer hold-back, and parts may be under 85% of the target.

**Test.** `LowLatencyHlsTest.theTargetStaysWhileNoPartsAreStated` and `LivePartsTest.aPlaylistsTargetChangesOnlyToAllowLongerParts`.

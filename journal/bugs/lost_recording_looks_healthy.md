# An origin with nothing of a published recording was healthy

**Found by** a model tester of origins, the cap and sites.

**How it showed.** The only origin lost its disk after an event. Nothing played, and `status` passed.

**Cause.** `Repair` wanted only what the origins in reach had.

**Fix.** No live title is listed before it has an index, so a keeper without one lacks a segment, whatever the others have. What live titles lack now also shows in `explain` and in `origin_segments_lacking`. See [the design](../inventory.md), which has the costs.

**Later.** [The catalogue tells](lost_last_change_looks_healthy.md) of an end that every origin has lost.

**Test.** `RecordingsTest.anOriginWithNothingOfARecordingSaysSo`.

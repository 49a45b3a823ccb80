# A publisher that was waiting for control undid `unpublish`

**Found by** the recorder, as N13, and repeated by a model tester of events and origins.

**How it showed.** A second standby was started with its line to control down. Six seconds after the line healed, the unpublished channel played again.

**Cause.** It found no title, and took that for a channel that had yet to start. Tombstones had no date to compare its start with.

**Fix.** Control refuses to list a name that was [removed after its publisher began](../removals.md), and the publisher exits with 0 in any state.

**Cost.** A date on each tombstone, in format 4 of control's log, and one more call at a publisher's start.

**Tests.** `RemovalsTest`, and `LibraryTakeoverTest.aPublisherThatFirstLooksAfterAnUnpublishExitsAndALaterOneGoesOnAir`.

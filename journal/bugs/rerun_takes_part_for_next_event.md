# A rerun took a part of its event for the next one

**Found by** a model tester of the fixes to live publishing, by reading. This also covers its `pause_cuts_backlog` and `control_outage_loses_remake`.

**How it showed.** In a unit test, the encoder had a segment that the recording lacked, and its last one could not be read. The rerun replaced the recording with what it could read.
And a publisher that had been paused for 14 s gave up a last segment at its next try.

**Cause.** An event is known by its last picture, and the rerun judged without having read that. The wait for an unreadable segment ran by the clock, also while the publisher was paused, or had no edition to send to.

**Fix.** A finished encoder whose end cannot be read replaces no recording: `publish` exits with 1. The wait counts at most 3 s from one try to the next, and starts again with the edition.

**Tests.** `RerunTest.norDoesItWhileTheEncodersLastSegmentsCannotBeRead` and `aPublisherThatWasPausedDoesNotGiveUpASegmentThatItHasHardlyWaitedFor`, both seen to fail first. The new start with the edition has no test of its own.
`LiveTest.aLastSegmentThatNeverComesHoldsTheEndOnlyForAWhile` jumped 14 s between two polls, which is now a pause. It polls each second, and demands the end at the same time.

**Cost.** Another finished event whose last segment is gone for good needs `unpublish` first. A source that hangs at each try gets five tries.

**What that left** (`rerun_drops_unread_rung`). The same tester then showed on real processes that a top rung whose playlist cannot be read has nothing untaken, and so was dropped from the recording. Any file that cannot be read now stops the replacement.
The first test has that case too, seen to fail first.

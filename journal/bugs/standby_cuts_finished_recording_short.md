# A standby cut a finished recording short

**Found by** a model tester of events and origins.

**How it showed.** One origin was down and the other on an old disk. A standby on the primary's finished stub took over from the old index, and ended the event there.

**Cause.** Only a plain start asked whether an absent origin might have the end. Nobody asked control, which notes ends. A paused publisher that woke, and a plain start on an encoder that had died, could do the same.

**Fix.** Every edition passes [one gate](../listing-gate.md), which asks both.

**Cost.** A standby that never saw its encoder run, and would have to leap, does not end the channel until the absent origin returns. A new edition takes up to four more calls.

**Tests.** `KeptRecordingTest.norDoesAStandbyOnThatStubWhileOnlyAnOldDiskIsInReach`, `norAnEncoderThatDiedUntilItMakesASegment` and `norAPublisherThatWakesAfterTheEndAndFindsNoOriginToVouchForIt`.

# A spare that ended on a gap or a stored slate replaced the recording

**Found by** a model tester of the live publisher's fixes, by reading.

**How it showed.** A rerun on a spare that had stopped during the event replaced the recording with its stub, if its last playlist ended on a gap or a slate.

**Cause.** When an encoder had stopped was read from that one file's date.

**Fix.** It is the latest date among the last 32 files and about as many spread over the rest.

**Cost.** Up to about a hundred questions to the source, once, at a rerun.

**Test.** `KeptRecordingTest.thoughItsLastSegmentIsAGapOrAStoredSlate`.

# A rerun on a stub replaced the whole recording

**Found by** a model tester of events and origins. Random broadcasts met a second cause, in seed 2195.

**How it showed.** The primary's host shut down in mid-event, and a spare finished it. The primary's `publish --live` was run again, replaced the recording by its 15 segments, and exited with 0.

**Cause.** Whatever was not shown to be the same event counted as another. One unpublished segment was enough for that. So were segments that the recording had on the asset track, which `Recording` did not look at.

**Fix.** The burden is reversed: see [the gate](../listing-gate.md). A finished encoder that shares a picture with the recording, or stopped while that was on air, replaces it only if it has all of it. Segments on the asset track count.

**Cost.** Two finished events with one advertisement in common now need an `unpublish` between them. The command says so, and exits with 2.

**Tests.** `KeptRecordingTest.theStubOfAnEncoderThatWasShutDownDoesNotReplaceIt`, `norDoesASpareThatStoppedWhileItWasOnAir` and `segmentsThatLieAsideCountAsTheRecordingsToo`.

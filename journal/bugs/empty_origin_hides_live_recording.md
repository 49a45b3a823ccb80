# An emptied origin was healthy without a live title's recording

**Found by** a model tester of the operator's tools, from reading. It was then shown on two origins in one test process.

**How it showed.** An origin that had lost its disk said that it was healthy while it had nothing of a live or ended title, and could not copy it.
An operator who waits for that before replacing the other origin would lose the recording.

**Cause.** `Repair` counts what is lacking against the catalogue, which gives a live track no length.

**Fix.** What another origin holds of a live title, and this one has yet to copy, counts against its health. A live title of which it has nothing
counts as one segment until another origin has been asked. The count is kept apart from `origin_segments_lacking`, which decides whether it
lends: in a cluster with only channels, one missed segment would be over 1% of the catalogue.

**What is left.** An origin that has part of a recording, and no other origin in reach, cannot know that there is more. It now [says so](half_a_recording_is_healthy.md).

**Cost.** An origin is unhealthy for the moment that it takes to fetch live segments that it missed.

**Test.** `OriginsTest.anEmptyOriginIsUnhealthyUntilItHasALiveTitlesRecording`, written first and seen to fail.

Beside it, `aSegmentThatRotsIsServedFromTheOtherOriginAndMended` once took 60.8 s of the 60 that its wait allows plus its setup. Its one home kept to the sound origin,
so the damage was found by the rereading, a minute after the start. It now tries with a new home each time, and so meets the damage as its name says.

# Publishing a finished event again dropped its start

**Found by** a model tester of the fixes to live channels. [Finishing an abandoned event](rerun_replaces_recording.md) caused it.

**How it showed.** An event was left without an end, and `publish` was run again on its finished encoder. The playlist then lacked the event's start.

**Cause.** The publisher carried the programme on, and leapt where the numbers could not go on, as after a crash of the origins under an edition with a standby. A leap began at the newest segment.

**Fix** (6c2df6b9). An abandoned event becomes a new programme then, and any leap onto a finished encoder lists all of its playlist.

**Test.** `RerunTest.aFinishedEventStaysWholeThoughItsNumbersCannotGoOn`.

This entry was written afterwards, from the commit and the entries that it links to.

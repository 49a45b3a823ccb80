# An old copy of a playlist shifted every segment's number

**Found by** a model tester of live channels.

**Showed:** Players got an `EXTINF` without a URI, and each segment under the number of the one before.

**Cause:** A listed segment that had left the window was dropped from the encoder's text, which kept its media sequence.

**Fix:** The window is spliced whenever a listed segment is left out. Calling such a copy behind would not cover a playlist that lists the whole event at its end.

**Test:** `LiveFieldTest.aPlaylistWhoseHeadGoesBackKeepsEachSegmentsNumber`.

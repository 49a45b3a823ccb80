# A window over a single file was published five times

**Found by** a model tester of live channels.

**Showed:** With ffmpeg's `single_file`, each update came whole after a discontinuity.

**Cause:** ffmpeg slides that window but leaves its media sequence at 0, so the same number named another range.

**Fix:** A playlist whose number stands still, and that lists the last range taken at an earlier place, gets the number that it should have had (`LiveNumbers`). Whole files are not matched so, since a slate may be listed many times.

**Test:** `LiveTest.aWindowThatSlidesOverOneFileUnderTheSameNumberIsPublishedOnce`.

# An ad that was one indexed file left a hole

**Found by** a model tester of sources as they are in the field.

**Showed:** Its period was missing from the players' MPD, with no notice.

**Cause:** A live MPD's representations that are one file were all dropped.

**Fix:** `IndexedFiles` reads the index and turns the representation into a list with a timeline, so nothing after it knows the difference. A file without an index, such as one of subtitles, is still left out, now with a notice.

**Test:** `LivePeriodsTest`, and `LiveTimelineTest.thumbnailsKeepTheirTypeAndAFileWithoutSegmentsIsNamed`. The tests were written after the fix, and then seen to fail on the code before it.

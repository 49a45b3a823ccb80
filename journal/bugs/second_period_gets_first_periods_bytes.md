# A later period played the first one's segments

**Found by** a model tester of clients and publishing.

**How it showed.** With `seg.m4s?t=$Time$` in two periods, the second had the first one's bytes.

**Cause.** Such segments are served by number in a folder named after the template, and numbers start again in each period.

**Fix.** A template with a time gets another folder at each further use. Any other two URLs with one path are now compared, as `ranged_files_mixed_up.md` tells.

**Test.** `SourceBytesTest.eachPeriodHasItsOwnSegmentsWhereAQueryGivesTheirTimes`.

**Cost.** Such a title gets one new edition even if its numbers did go on.

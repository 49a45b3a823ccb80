# An unread range got 416

**Found by** a model tester of live channels, on real processes.

**How it showed.** A publisher joined an event whose files each held several segments. A viewer who started over got 416 for 27 of its first 30. A request without a range got the part that had been read, with 200.

**Cause.** The gateway took the part of the file that was read for all of it, so a later range was empty, and nothing of it was missing.

**Fix.** A promised file is as long as its playlist's ranges reach.

**Test.** `LongPastTest.norIsAFileOfWhichOnlyTheStartIsReadTakenForAllOfIt`, seen to fail first.

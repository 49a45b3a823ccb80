# Sound that had been away lost its past

**Found by** a model tester of events and origins.

**How it showed.** The recording had pictures 0 to 21, and sound only from 17. Subtitles that missed a whole run fared the same.

**Cause.** A playlist that rejoined the others began its window afresh, whether or not it was an event's.

**Fix.** An event's playlist gets a gap for each number that it missed, as long as the others' segment and with its discontinuity. Only a sliding window still begins afresh.

**Cost.** Three lines of text for each missed segment.

**Test.** `GrowingPastTest.soundThatWasAwayHasGapsForThatTime` and `subtitlesThatMissAWholeRunHaveGapsForIt`.

# A prompt end dropped the backlog

**Found by** a model tester of live channels.

**Showed:** With `--end-after-s 0` and an origin away, the ended playlist had 23 of 46 segments.

**Cause:** The end never asked whether every listed segment had been taken.

**Fix:** It waits for them. One that cannot be read gets 10 s and two segments without progress, and its loss is reported.

**Test:** `LiveTest.aPromptEndWaitsForTheWholeBacklog`, `aLastSegmentThatNeverComesHoldsTheEndOnlyForAWhile`, and `LiveCdnTest.aPromptEndWaitsForALastSegmentThatFailsAtFirst`.

# One key with an IV for each segment cut off an event's past

**Found by** a model tester of live sources.

**How it showed.** Of 20 minutes, about three were listed.

**Cause.** `LiveHistory.reach` counted tags towards its limit of 64, not files.

**Fix.** It counts and reads each key or map once.

**Test.** `LiveCdnTest.oneKeyWhoseTagIsRepeatedCutsNothingOffALongWindow`.

**Cost.** None. The past is still cut at 64 different ones.

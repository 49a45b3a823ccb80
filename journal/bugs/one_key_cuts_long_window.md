# One key with an IV for each segment cut off an event's past

**Found by** a model tester of live sources.

**How it showed.** Of 20 minutes, about three were listed.

**Cause.** `LiveHistory.reach` counted tags towards its limit of 64, not files.

**Fix.** It counts and reads each key or map once.

**Test.** `LiveCdnTest.oneKeyWhoseTagIsRepeatedCutsNothingOffALongWindow`.

**Cost.** None. The past is still cut at 64 different ones.

**The case** counts gaps, which an unread past no longer has. An adapted copy keeps that check, and also demands the right bytes of all the first 600 segments, each within 20 s of the one before. In one run each, it broke on 0.5.0 and held at ccaf7ef0.

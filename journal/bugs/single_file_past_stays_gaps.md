# The past of an event in one growing file stayed gaps

**Found by** a model tester of live sources.

**How it showed.** About 580 of the first 600 segments were never filled in.

**Cause.** `LiveHistory` took any file that was written after the first listing for a restarted encoder's.

**Fix.** A range is taken if its file is one that was being written then, and is no shorter now. A restart cuts it.

**Test.** `LiveChangesTest.thePastOfAnEventInOneGrowingFileIsFilledIn`.

**Cost.** None.

**The case** counts gaps, which an unread past no longer has. An adapted copy keeps that check, and also demands the right bytes of all the first 600 segments, each within 30 s of the one before. In one run each, it broke on 0.5.0 and held at ccaf7ef0.

# An ad that came again passed for the players' last segment

**Found by** a model tester of fixes, by reading.

**How it showed.** In a test, a publisher died on a stored ad, and the next one found that ad again 19 segments later. It went on after it, so the window's earlier segments were left out, with no discontinuity.

**Cause.** `LivePast.findNext` went by the newest segment's name and bytes alone.

**Fix.** If the whole listing has later numbers, the segments before it must be the players' too.

**Test.** `SuccessionTest.anAdThatComesAgainDuringAnOutageIsNotTakenForThePlayersLastSegment`, seen to fail first.

**Cost.** A new session whose numbers are a window ahead, and which had other ads, counts as another encoder.

**Left.** A window that has nothing but that ad before the segment looks just like a new session.

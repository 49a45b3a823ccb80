# Timestamps that wrapped put a live MPD a day ahead

**Found by** a model tester of sources as they are in the field.

**Showed:** Every segment lay 26 to 80 hours in the future, for as long as the publisher ran.

**Cause:** The new run also took the entries from before the wrap, and each later run started after those.

**Fix:** Entries before a timeline's last backward step are ignored, and none is taken that lies ten minutes ahead of the present. If all do, a new run begins at the present.

**Test:** `LiveTimelineTest.timestampsThatJumpWithinATimelineStayNearThePresent` and `oneWildTimestampIsSoonForgotten`. The tests were written after the fix, and then seen to fail on the code before it.

**Cost:** a segment from before the wrap that has not been taken when the wrap is listed is lost.

# A backup stream that hung cost the primary its segments

**Found by** a model tester of sources as they are in the field.

**Showed:** The healthy primary stood still for 15 s at a time, and lost 5 of 18 segments.

**Cause:** Each round waited for every playlist, and the bad one took 3 s for each segment that it tried.

**Fix:** A round waits 2 s at most (`LiveRounds`). A playlist that takes longer runs on by itself, and is not waited for in the next 30 s. Other threads see a playlist as its last refresh left it.

**Test:** `LiveFieldTest.aBackupWhoseSegmentsHangHoldsUpNoRoundOfThePrimary`.

**Left:** an MPD's representations are still taken in turn, and a top playlist that hangs still holds its round up.

`LiveFieldTest.aRepresentationWhoseSegmentHangsHoldsUpNoOther` shows the first, and is expected to fail.

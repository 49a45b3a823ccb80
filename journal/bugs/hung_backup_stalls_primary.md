# A backup stream that hung cost the primary its segments

**Found by** a model tester of sources as they are in the field.

**Showed:** The healthy primary stood still for 15 s at a time, and lost 5 of 18 segments.

**Cause:** Each round waited for every playlist, and the bad one took 3 s for each segment that it tried.

**Fix:** A round waits 2 s at most (`LiveRounds`). A playlist that takes longer runs on by itself, and is not waited for in the next 30 s. Other threads see a playlist as its last refresh left it.

**Test:** `LiveFieldTest.aBackupWhoseSegmentsHangHoldsUpNoRoundOfThePrimary`.

**Later:** an MPD's representations, and a top playlist that is read again, go through the same rounds. Only the requests run on other threads, since a DOM is not thread-safe.
`LiveFieldTest.aRepresentationWhoseSegmentHangsHoldsUpNoOther` and `LiveAdsTest.aTopPlaylistThatHangsHoldsUpNoRung` failed before.

# A dead backup stream kept the channel from ending

**Found by** a model tester of sources as they are in the field.

**Showed:** 40 s after the primary's end, players had no `EXT-X-ENDLIST` and the publisher still ran.

**Cause:** The end needed the tag in every playlist that had ever had a segment.

**Fix:** A playlist that has been silent for three segments, and did not outlive the rungs that ended, is not waited for. Leaving out every silent one would let a backup that was stopped earlier end the channel when the primary crashes.

**Test:** `LiveFieldTest.theEndIsThatOfTheStreamWhichRanLast`.

**Left:** the dead stream stays in the top playlist with its last window. It pages as a frozen rung.

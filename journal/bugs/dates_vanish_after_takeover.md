# A spliced window lost dates and cues (also long_window_loses_ad_cues)

**Found by** two model testers, of live channels and of sources in the field.

**Showed:** After a takeover or restart no playlist had `EXT-X-PROGRAM-DATE-TIME`. From a long window, no `EXT-X-DATERANGE` at its head reached players.

**Cause:** A spliced window kept only the tags that a segment had when it was new, at the tail.

**Fix:** Segments of the present run take their tags from the encoder's present text. Cues among segments that are left out move to the first that is not, which is also dated. `EXT-X-IMAGES-ONLY` counts as a tag of the whole playlist.

**Test:** `LiveFieldTest.aLongWindowKeepsItsDateAndTheCuesAtItsHead` and `afterARestartDatesStayAndOnlyKeysThatImplyAnIvGainOne`.

**Left:** another unknown tag at the head cannot be told from the first segment's own, so it is missing while that segment is left out.

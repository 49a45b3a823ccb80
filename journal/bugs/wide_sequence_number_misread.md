# A media sequence of 19 digits was misread

**Found by** a model tester of sources as they are in the field.

**Showed:** Nine segments in ten were lost. With a negative number the channel stood still, with no notice.

**Cause:** Only the first 18 digits were read, and a negative number was read as 0.

**Fix:** All digits are read. A live playlist whose number is negative, or within 2^31 of 2^63 or above, is refused with its line (`LiveNumbers`).

**Test:** `LiveFieldTest.aMediaSequenceOfNineteenDigitsIsFollowed` and `aMediaSequenceThatCannotBeCountedOnIsRefused`.

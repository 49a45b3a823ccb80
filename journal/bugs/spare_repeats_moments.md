# A takeover repeated moments though neither encoder lagged

**Found by** random broadcasts.

**How it showed.** A spare that had ended gave its last minutes again. One that had made nothing since gave its newest again. After an end that the origins refused, a leap put an MPD's last segment at the wrong time.

**Cause.** The spare's newest segment was taken to be new, and one was always taken. A static MPD has no start time.

**Fix.** A local segment's date says when it was made, if that fits the publisher's calendar. A static MPD is placed by players' newest segment.

**Cost.** A fetched spare that has ended is still taken to have only just done so.

**Test.** The stories under `spare_repeats_moments` in `box/src/test/broadcasts/holding.txt`.

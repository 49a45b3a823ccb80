# A box's restart took a DASH event's past from its players

**Found by** a model tester of parts and the library.

**How it showed.** After the restart, ffmpeg's MPD began at the publisher's late start for good, and a television's for one update.

**Cause.** `ReloadersFile` did not keep the start that a player had joined under, so each was given the first.

**Fix.** The file keeps it, and the edition in which the player may get a newer one. A file of 0.7.0 is read as before.

**Cost.** None.

**Test.** `ReloadersTest`.

# Empty subtitles passed for the first encoder's

**Found by** a model tester of events and origins. Random broadcasts found the same of gaps and ads, and at restarts.

**How it showed.** The subtitles repeated 30 s, and the pictures did not. At a restart, a playlist whose last entry was a gap went on as if nothing had happened.

**Cause.** Each playlist judged alone, by one equal file.

**Fix.** The pictures judge for the ladder. Behind a gap or a discontinuity, the content before it is compared too. Local subtitles that were written again count as a new run's. See [one seam](../one-seam.md).

**Cost.** Up to eight more reads for a playlist at a takeover or after a pause. A slate saves no leap.

**Test.** `OneSeamTest.emptySubtitlesDoNotPassForTheFirstEncoders` and the five tests after it.

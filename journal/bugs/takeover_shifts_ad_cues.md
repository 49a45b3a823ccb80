# Ad cues came an hour late after a takeover

**Found by** a model tester of sources as they are in the field.

**Showed:** On a second encoder, each cue was late by as long as that had run.

**Cause:** The new period starts inside the encoder's, and its events kept their times.

**Fix:** `MpdEvents` moves them with the cut, and drops those outside the period, which Shaka would fire at its edge. Properties that name the period before now give the players' id for it.

**Test:** `LiveTimelineTest.cuesStayWithTheirPictures...` and `aPeriodThatGoesOnFromAnother...`. The tests were written after the fix, and then seen to fail on the code before it.

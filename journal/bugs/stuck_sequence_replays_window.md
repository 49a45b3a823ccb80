# A window that slid under one number was played again

**Found by** a model tester of live sources.

**How it showed.** A packager did not raise its media sequence, and players got the whole window again at each slide.

**Cause.** `LiveNumbers` mended that only for byte ranges.

**Fix.** It now finds the listing's head among the names that it last saw, for any file, and also if the tag is missing. Looking for the newest segment, as it did, would misplace a looped slate.

**Test.** `SuccessionTest.aWindowThatSlidesUnderTheSameNumberIsNotPlayedAgain`.

**Cost.** One more pass over each listing. A playlist whose numbers are its IVs is not mended.

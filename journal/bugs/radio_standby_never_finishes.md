# A standby never finished a radio event

**Found by** a model tester of this release's live fixes. It was in no release.

**How it showed.** Each playlist was both a variant and a sound rendition. The restarted publisher stood by for good.

**Cause.** [Only pictures](../one-seam.md) said whether an encoder was the same, and there were none.

**Fix.** Where every variant is sound, those say it.

**Cost.** None.

**Test.** `OneSeamTest.soundTellsWhereThereAreNoPictures`.

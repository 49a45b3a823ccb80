# A still picture made two encoders pass for one

**Found by** a model tester of this release's live fixes.

**How it showed.** Two ffmpegs wrote the same bytes for a still under each number. The standby went on 20 s in its own encoder's past.

**Cause.** [Only pictures](../one-seam.md) said whether an encoder was the same.

**Fix.** Sound with other bytes at the same number or time overrules them, in HLS and DASH.

**Cost.** One read for each sound representation at a takeover.

**Test.** `OneSeamTest.aStillPictureDoesNotHideAnotherEncodersSound` for HLS. DASH has only the tester's case.

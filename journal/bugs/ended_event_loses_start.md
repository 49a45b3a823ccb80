# An ended event lost what came before its takeover

**Found by** a model tester of live channels.

**Showed:** Six minutes after an `EVENT` channel ended, the segments from before a takeover in a new edition were deleted, while its playlist still listed them.

**Cause:** The new edition's index names the old one's segments, and only the running publisher's trims kept that edition in use.

**Fix:** Origins report as in use every edition that the newest index of a published live title names (`Inheritance`). One that cannot read that index reports all editions of the name. No time enters into it.

**Test:** `LiveOriginsTest.anEarlierEditionIsInUseForAsLongAsThePublishedOneListsItsSegments`. It restarts the origin, which forgets recent uploads just as the passing minutes do.

Keeping every ancestor of a takeover edition in control was considered. A channel that runs for months would then keep one window for each takeover.

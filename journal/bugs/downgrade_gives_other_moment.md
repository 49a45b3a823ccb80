# After a pause, downgrades gave the video of 14 s earlier

**Found by** a model tester of clients' records.

**How it showed.** A publisher was paused for 50 s, with control down. A home asked for `hi/s34` and got `lo/s27`.

**Cause.** The rungs were [numbered apart](outage_unties_live_ladder.md), while the catalogue still tied them.

**Fix.** That of the other entry.

**Test.** `SuccessionTest.rungsStayInStepThroughAnOutage`.

**Cost.** As there.

**Not fixed.** Rungs that truly part, as when one has an encoder of its own, are still untied only through control.

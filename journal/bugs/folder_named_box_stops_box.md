# A box whose data folder was `box`, inside the archive, started only once

**Found by** a model tester of specifications and platforms.

**How it showed.** The second start ended with "Unable to access jarfile".

**Cause.** The launcher took any folder of that name for the one in which a checkout's build keeps the box's jars.

**Fix.** It looks for the jar itself.

**Test.** `ReleaseTest.theBoxArchiveJoinsTheDemoAndPlays` now keeps its data there.

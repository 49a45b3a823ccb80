# misplaced_region_stays_wrong

**Found by** a model tester of the operator's tools.

**How it showed.** A new region was written above the old one, and its scheduler started. `apply` refused, and passed once the region was moved to the end. No box of that region could lend, while `status` passed.

**Cause.** A scheduler takes its region's number from its file when it starts, and only the name was held against the directory.

**Fix.** Another number counts as needing a restart, like another port, so `apply` and `status` fail and say so.

**Test.** `InForceTest.aSchedulerThatStartedWithItsRegionInAnotherPlaceNeedsARestart`, seen to fail first. The tester's script held on the fix.

# A viewer did not use a title's only holder for a minute (K118)

**Found by** an earlier run, once.

**How it showed.** The viewer was granted the box just as that restarted.

**Cause.** An ask lists the boxes that an answer need not name, and that included one which had never answered, until its grant was due for renewal.

**Fix.** A pool with no box lists such a one for only 10 s.

**Tests.** `RecoveryTest.theOnlyHolderIsUsedSoonAfterARestartDuringWhichItWasGranted`, seen to fail without the fix.

# A restored control served the state of a few stale servers

Known from [recovery](../recovery.md); a model tester of replication showed it.

**How it showed.** Control was restored while only two servers with old disks were up. After 30 s a confirmed cap, revocation and purge were undone.

**Cause.** `Recall` resumed 30 s after any server with a directory had answered, and origins then started on control's word.

**Fix.** It waits for most servers, however long that takes, and supplies no directory meanwhile. `control resume` is the operator's word that the
rest are gone for good.

**Cost.** A restore with half the servers or more away needs that command. `ControlServerTest.aBackupBringsBackTitlesKeysAndHomesAndReusesNoId` runs
one server of six, and relied on the 30 s; it now gives the command, and asserts what it did before.

**Left.** If most servers are stale and only the absent ones know better, their state is in force until those return. Waiting for all would let
one dead server block every restore.

**Test.** `RecallTest.aFewServersAreNotEnoughHoweverLongTheRestStayAway`.

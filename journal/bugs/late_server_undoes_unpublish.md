# A late server undid an `unpublish` that had exited with 0

**Found by** a model tester of the operator's tools.

**How it showed.** The backup had `film` as unpublished, and only silent servers knew that it was published again. `unpublish` passed, and when they returned the film played.

**Cause.** A repeated `unpublish` or `purge` that finds nothing stored nothing, so nothing said that it outranks what late servers know.

**Fix.** It stores an entry that changes nothing, and is noted like the removal itself.

**Test.** `RecallTest.aLateServerDoesNotUndoTheUnpublishingOfANameThatTheBackupHasAsGone`, seen to fail first.

**Cost.** One more kind of entry in control's log.

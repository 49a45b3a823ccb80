# After a second restore, a late server undid `purge`, `unpublish`, a fallback's end and `revoke --undo`

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** An origin that alone knew of newer editions was away from one restore until after the next. The commands came after the second backup, and every running server had them.

**Cause.** The notes that shield commands from a late server are in control's state alone. The second restore got the commands' effects from the servers, and not the notes.

**Fix.** `LostNotes` works them out from how the servers' directory differs from the backup, and a new entry, `Note`, stores them.

**Not chosen.** Keeping the notes in the directory: each `publish` would change the settings while a server is away, and those must fit one entry. 0.5.0's logs would also replay differently.

**Left.** If the backup is from before the first restore, a difference may be older than what the late server knows, and noting it would discard that. The manual asks for a new backup after each restore. A command that changed nothing that control knew of leaves no difference either. `RecallTest.norIfTheFirstBackupIsRestoredAgain` is expected to fail.

**Test.** `RecallTest.aServerThatMissedTwoRestoresUndoesNothingThatWasDoneAfterTheSecondBackup`, seen to fail first. The tester's script holds.

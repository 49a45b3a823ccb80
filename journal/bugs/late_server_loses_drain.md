# late_server_loses_drain, late_server_loses_undo

**Found by** a model tester of the fixes to restores, from reading, and shown by a model tester of the operator's tools.

**How they showed.** Control was restored while the servers that knew of a drain, or of a `revoke --undo`, were away. When they returned the box stayed revoked.
The drain was lost too, if any other scheduler had been drained or put back meanwhile.

**Cause.** All drains counted as one setting, and revocations were only ever added up.

**Fix.** Control notes each drain while it awaits servers, as it did each revocation. A late server then has the last word on every scheduler and home that the notes do not name, unless that would
drain a whole region. The entry `TakeInAwaited` does this, so stored logs replay as before. A server that missed two restores is treated as before, since the notes may not reach back that far,
and staying revoked is the safe side.

**Test.** `RecallTest.aLateServerBringsBackItsOwnDrainAndUndoBesideThoseMadeSince`, seen to fail first. Both of the tester's scripts held on the fix.

**late_server_undoes_drain.** A model tester of the fixes found that the notes went by name, so a drain was undone if an `apply` had since renumbered its scheduler. They now go by address.

**Elsewhere.** A late server with a later epoch also undid a routine `rotate-keys --retire`, since the later keys were taken whole. A key that control has retired now stays so.
`ControlStateTest.aLateServerUndoesNeitherTheDrainOfARenumberedScheduler...` shows both, and was seen to fail first.

**Cost.** A kind of entry at which an earlier release stops.

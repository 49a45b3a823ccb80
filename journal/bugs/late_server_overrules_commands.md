# A late server deleted a title that was published after a restore, and undid `drain --undo`

**Found by** a model tester of the fixes to restores.

**How it showed.** Only two absent schedulers knew of a purge and a drain. After a restore, `publish` of the same package and
`drain --undo` exited 0. When the schedulers returned, the title was deleted and the scheduler drained again.

**Cause.** Neither command changed the restored state, so nothing noted them. `publish` kept the backup's edition, whose purge then came in.

**Fix.** `Drain` counts as a change whatever control held. While a server is unheard, control notes the editions that are published, and
`publish` takes no other for unchanged. Both act only after a `Resume` entry, which no released log holds.

**Cost.** Such a title is uploaded once more. On a cluster that was ever restored, each unchanged title costs a call to the new
`GET /control/doubted`, so control is upgraded before publishers. The drained schedulers are one setting: any `drain` after the restore
overrules all that a late server knows of drains.

**Tests.** `RecallTest.aLateServerUndoesNeitherAPublishOfTheSameBytesNorTheEndOfADrain` shows the drain and which editions are in doubt.
That `publish` acts on the doubt is shown only by the tester's script.

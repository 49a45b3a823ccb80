# busy_restore_pays_twice

**Found by** a model tester of the ledger.

**How it showed.** A backup of an unreconciled ledger was restored, and over a million receipts came in. The next period paid all 1.3 million of the last one again.

**Cause.** Credit between the two restores was kept among the notes, and all notes were cleared at the limit.

**Fix.** A restore that carries credit never clears its notes; receipts wait instead. Old snapshots keep their limit, since their logs must replay.
In the case itself nothing is carried any more: the backup's [history](known_newer_backup_never_paid.md) shows that the close holds all of it, and the restore takes that.

Letting receipts wait after every restore would be simpler still. It was not chosen, because a full fleet would stop earning within a second even with `payouts/` at hand.

**Cost.** After such a backup is restored without its close, a large fleet's receipts wait on the boxes until `reconcile`.

**Test.** `ReconcilerTest.carriedCreditOutlastsAnyNumberOfNotes`.

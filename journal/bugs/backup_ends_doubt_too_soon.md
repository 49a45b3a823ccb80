# backup_ends_doubt_too_soon

**Found by** a model tester of the fixes to the ledger and control. [Adopting the last close](restore_drops_paid_balances.md) brought it in.

**How it showed.** Another folder had closed a later period. After a restore the nightly `backup` reconciled from this folder's `latest.backup`, without a word. The operator's true
`--paid` for the later period was then refused, and the 1,345 receipts that the file held open were paid again.

**Cause.** A name without a file was taken only from a group in doubt, though a reconciled group still knows what its basis held open.

**Fix.** It is taken for as long as the group remembers its restore. `backup` says when it has reconciled.

**What is left.** A million receipts after that, the group has forgotten the restore. The refusal then asks for the other folder's `payouts/`.

**Test.** `LedgerRestoreTest.aPeriodFromAnotherFolderCanStillBeNamedAfterABackupHasReconciled`.

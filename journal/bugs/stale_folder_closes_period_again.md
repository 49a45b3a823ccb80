# A stale cluster folder closed a paid period again in a restored group

**Found by** a model tester of the fixes to the ledger, from reading.

**How it showed.** In a test: one group was restored, and `close` ran from a folder whose `payouts/` was a period behind. It reconciled the group from that folder, took the
missing period for an interrupted close, and finished it with credit earned since. That period had been paid from another folder, so the credit never would be.

**Cause.** Reconciling without a word took the folder for complete, though the first group knew better.

**Fix.** It leaves the group in doubt in that case, so `close` asks for `reconcile`, or goes on once the folder is current.

**Test.** `LedgerRestoreTest.aStaleFolderDoesNotReconcileAGroupThatLacksAPeriodWhichAnotherHasClosed`, seen to fail first.

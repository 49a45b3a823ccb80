# second_reconcile_loses_credit, copied_payout_counts_as_paid

**Found by** a model tester of the ledger.

**How it showed.** Two periods were closed after the backup, and the first `reconcile` named one. A second, with both, marked all credit
earned since the restore as paid, and exited with 0.

**Cause.** A group that learned a name without being in doubt took itself for rolled back by other means, and wrote off its open period.

**Fix.** A group now remembers its restore until it closes a period, or has noted a million receipts since being reconciled. A later name costs only
what the backup held open, once; a mistaken `--nothing-paid` can be put right in the same way. A group that no longer remembers refuses, and writes
credit off only with `--accept-loss`. A stray ZIP file in `payouts/` used to count as a paid period too, as a model tester of the operator's tools showed, and is now refused unless it is named.

**Cost.** `reconcile --paid` on a ledger that was rolled back needs the new option.

**Tests.** `ReconcilerTest.aSecondNameCostsNothingOfTheCreditEarnedSinceTheRestore` and `aMistakenWordThatNothingWasPaidCanBePutRight`;
`LedgerRestoreTest.aGroupWithOldDisksOrAStrayFileWritesNothingOffWithoutAWord`.

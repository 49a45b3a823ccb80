# known_newer_backup_never_paid

**Found by** `journal/recovery.md`, and shown by a model tester of the ledger.

**How it showed.** Monday's backup was restored and a period closed. Tuesday's then turned up and was restored. The 11 receipts between the two counted as paid, and never were.

**Cause.** Any close that a backup lacks was taken to have come later in the same history.

**Fix.** Accounts carry an `Ancestry`: their count of receipts, and the count at each restore. A restore's name is a hash of the first claims after it, so that
three hosts agree without talking, and two restores of one file differ. `restore` and `reconcile` refuse a backup that the last close did not follow from.
`--accept-loss` goes on from the close. Merging by amounts was rejected: when both lines have earned more, it silently loses the smaller part.

**What is left.** Restores by earlier releases left no mark, so only their counts are compared. With no `latest.backup` at all, the operator's `--paid` is believed.

**Tests.** `ReconcilerTest.aBackupIsNotWithinACloseThatFollowedTheRestoreOfAnOlderOne` and `LedgerRestoreTest.aBackupThatTheLastCloseDidNotFollowFromIsRefused`.

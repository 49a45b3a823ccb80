# After a restore, a period's ceiling covered the forgotten periods too

Found by a model tester of credit.

**How it showed.** The ledger was restored host by host from before the last close, and reconciled. Periods of 47 and 52 s then paid for 107 and 112 s.

**Cause.** A forgotten period was a bare name, so the next was measured from the close before the backup.

**Fix.** `Periods` says when the open period began, and `reconcile` sets that from `latest.backup` or the periods' own files. If no file tells, it begins at the
`reconcile`: the open period then keeps only credit from after the restore, and pay that is held can still be paid.

**Test.** `CeilingTest.aPeriodBeginsAtTheCloseThatARestoreForgot`.

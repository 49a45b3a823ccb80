# A true `--paid` wrote off credit that the period had not paid

Found by a model tester who tried the known limits on real processes.

**How it showed.** Monday's backup was restored and a period closed. Tuesday's was then restored, without `latest.backup`. After `reconcile --paid` the periods paid 1,000,825 of 2,100,825 bytes.

**Cause.** Only `latest.backup` said in which history a close lay. Of a period's own file, only the name was used.

**Fix.** That file now ends with the time of the close and the accounts' `Ancestry`. Unless one of the named periods may follow from the backup, `reconcile` asks for `--accept-loss`.
Comparing the rows with the open credit was not taken: a box that earned enough after the first restore would hide the loss.

**Files of 0.5.0** (K8) name no history, so for them the rows are compared after all. If the named periods paid any box less than the backup holds open, `reconcile` asks for `--accept-loss`.

**Left.** With no file, or one of 0.5.0 that pays every box enough, the two histories leave the same evidence. The open credit was paid in one and not in the other, so any rule is wrong in one of them.
Paying it would pay twice in the usual one. So `reconcile` [now refuses](unproven_period_writes_off_credit.md), and compares no rows.

**Test.** `LedgerRestoreTest.aPeriodWhoseFileShowsAnotherHistoryWritesNothingOffUnasked`.

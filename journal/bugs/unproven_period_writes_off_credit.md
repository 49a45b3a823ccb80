# A period with no file wrote open credit off (K8)

**Found by** reading, as what [an earlier fix](true_word_writes_off_credit.md) left, and called impossible.

**How it showed.** Monday's backup is restored and a period closed. Tuesday's is then restored, and the period's file is lost, or is one of 0.5.0. `reconcile --paid --accept-replays` passed, and Tuesday's credit was never paid.
Writing the test found a third way: a file that showed the other history was not read if it turned up after a first `--paid`.

**Cause.** With no evidence, the period was taken to have followed from the backup. It is true that no rule can say what is owed. But the command can refuse.

**Fix.** Credit is lost only once periods close again, which takes `--accept-replays`. That now needs a file which shows that one of the periods followed from the backup, or `--accept-loss`.
The comparison of rows for files of 0.5.0 is gone.

**Cost.** An operator who has lost all of `payouts/` gives both options, though as a rule nothing is lost. So do `tools/audit` and three tests.

**Test.** `LedgerRestoreTest.openCreditThatNoFileShowsToBePaidIsNotWrittenOffUnasked`. All three forms failed before.

# late_close_erases_new_credit

**Found by** a model tester of the fixes to the ledger and control. [Adopting the last close](restore_drops_paid_balances.md) brought it in.

**How it showed.** A restore was reconciled with `--accept-replays`. A box started from an old disk and earned 10 receipts. `latest.backup` turned up, and the next close took
the 10 out of the period and the balance.

**Cause.** A restored group tells a starting box a much higher term, so that its new leases lie above any that a forgotten close remembers. That leap had been limited to
unreconciled groups, to keep leaps from adding up. But a reconciled group can still adopt a close, and took the lower term's leases for paid ones.

**Fix.** It leaps for as long as it takes notes, as it did before.

**What is left.** From reading: the leap is the same after every restore. If a forgotten close itself followed a leap, a box that has also lost its disk can still start below it.

**Test.** `RunCreditTest.aBoxThatStartsAfreshUnderARestoredLedgerIsNotTakenForAReplay`, now also for a reconciled group.

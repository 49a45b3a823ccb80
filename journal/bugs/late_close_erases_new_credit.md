# late_close_erases_new_credit

**Found by** a model tester of the fixes to the ledger and control. [Adopting the last close](restore_drops_paid_balances.md) brought it in.

**How it showed.** A restore was reconciled with `--accept-replays`. A box started from an old disk and earned 10 receipts. `latest.backup` turned up, and the next close took
the 10 out of the period and the balance.

**Cause.** A restored group tells a starting box a much higher term, so that its new leases lie above any that a forgotten close remembers. That leap had been limited to
unreconciled groups, to keep leaps from adding up. But a reconciled group can still adopt a close, and took the lower term's leases for paid ones.

**Fix.** It leaps for as long as it takes notes, as it did before.

The leap was the same after every restore, and [blind starts have replaced it](second_restore_erases_new_credit.md).

**Test.** `RunCreditTest.aBoxThatStartsAfreshUnderARestoredLedgerIsNotTakenForAReplay`, now also for a reconciled group.

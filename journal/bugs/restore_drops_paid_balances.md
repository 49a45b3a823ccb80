# restore_drops_paid_balances

**Found by** `journal/payouts.md`, which knew it: "`restore` takes the memory of leases but not the balances".

**How it showed.** Back up, earn, close a period, lose the disks and restore the backup with `payouts/` at hand. The balances were
then 13 receipts, where the period had paid 27. Credit that came between the close and its `latest.backup` was worse off: its leases counted as paid,
and no period held it.

**Cause.** The restore and `reconcile` read the close's accounts only for their leases, and marked credit as paid by subtraction.

**Fix.** A restored group now adopts those accounts whole, with their totals and open credit, and credits its noted leases to them
again. What they remember is in them already. Nothing is marked as paid on that path, so payouts and open credit add up to the balance.
With all three replicas on one host, `restore` just takes the later file. This one change is under most of the ledger's other fixes.
Old entries replay in `EarlierReconciler`, which must not change.

Keeping the subtraction and only tightening what counts as evidence was the first plan. It leaves both losses above.

**Cost.** Version 4 of entries and snapshots. A restore can now give higher balances than its file. Notes are kept until the next close or
the millionth receipt, where `reconcile` used to drop them.

**Tests.** The property in `ReconcilerTest`, and `LedgerRestoreTest`. `LedgerClusterTest.twoGroupsArePaidByPeriodBackedUpAndRestored` had asserted the
dropped balance, 3 receipts after 4 were paid; it now asserts 4, and lists the later period.

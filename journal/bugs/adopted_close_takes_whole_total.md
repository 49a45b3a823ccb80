# Reconciling took back a whole total of which a period had paid a part

**Found by** a model tester of the ledger, from reading, and then by [the model of clones and restores](../recent-starts.md), in 19 seeds of 100. K14.

**How it showed.** A clone claimed three leases of a grant, and a period paid them. The ledger was restored, and credited the original's total of ten. `reconcile` took all ten back.

**Cause.** A total's bytes cannot be split, and the box had dropped the leases' own proofs when the total was credited.

**Fix.** A group that has yet to see the latest close marks its answers to totals as provisional, and the box then sends the single leases too. They earn nothing, but are noted as
spares. If a close takes their total back, those that it does not remember are credited.

The first two tries marked only fresh totals, and then repeats too. The model found a lost answer, and then a shorter total from a second clone, each of which dropped the last proofs.
Refusing totals meanwhile would have been simpler, but a box of 0.5.0 has nothing else to send.

**Cost.** Until the reconcile, boxes send a receipt for each lease as well. Spares take at most half of the million notes, so receipts begin to wait up to twice as soon.

**Left.** No spares are taken once that half is full, or after a mistaken `--nothing-paid`. A box of 0.5.0 has none.

**Test.** `ClonesTest.aTotalOfWhichAForgottenPeriodPaidAPartKeepsTheRest`.

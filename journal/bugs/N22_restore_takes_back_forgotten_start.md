# N22: a restored ledger takes back a forgotten start's credit

**Found by** the model that wrote the ageing of starts, from reading.

**How it shows.** A backup remembers a start of a box that the last close has forgotten, after seven silent days and nine later starts. The restored ledger acknowledges a receipt of it, and takes that back when it adopts the close.

**Cause.** The close cannot say whether it paid that lease.

**No fix.** The test has two closes, of which one paid the lease and one did not. They remember the same of that start, so to keep the credit would pay twice in one of them.
The box is paid just what it would be without the restore, where the receipt expires; only the answer that it got differs. To withhold answers until the `reconcile` would stop every box's lending after three hours, and pay this one no more.

**Test.** `AgeingTest.aRestoreChangesNoPayForAStartThatTheLastCloseHadForgotten`, which passes on 0.7.0 too.

# The operator's calendar let devices' ids repeat

**Found by** a model tester of the operator's tools, control and the ledger.

**How it showed.** `tokens` ran between two restores, on a machine whose calendar was ten minutes fast. A home that enrolled afterwards got a device's id, and so its account.

**Cause.** A restore takes up serials from control's calendar, so new ones are held back until that has passed them. For `tokens` the command did the holding, by its own calendar.

**Fix.** Every id passes `IdQueue.take` at a control replica, one batch at a time.

**Cost.** After a restore, a home that enrols at the leader during `tokens` waits for a batch, about a second. This release's `tokens` holds nothing back beside a leader of 0.7.0, so upgrade control first.

**Test.** `RestoreIdsTest.controlItselfHoldsReservedIdsBackUntilItsCalendarHasPassedThem`.

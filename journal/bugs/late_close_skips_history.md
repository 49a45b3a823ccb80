# `reconcile --accept-replays` wrote credit off unasked, if the last close turned up late

**Found by** a model tester of the ledger, by reading. It was shown with real replicas in a test.

**How it showed.** A group was restored from a backup with a period that the last close never knew, and was told of that close with `--paid`. Then `latest.backup` was found. `--accept-replays` passed without `--accept-loss`, though only the backup held some of the credit.

**Cause.** The file's history was checked only if it was adopted, or named a new period. The check of periods' own files skipped those that it named.

**Fix.** Its history is also checked when `--accept-replays` makes the write-off final. Checking it on every run would have stopped `close` after the operator had accepted the loss.

**Test.** `LedgerRestoreTest.norIsItWhenTheLastCloseIsFoundLateAndLacksAPeriodOfTheBackup`, seen to fail first.

**Cost.** An operator who has already accepted the loss must say so again beside `--accept-replays`, since the ledger does not remember that word. The full checks showed this in
`twoHistoriesThatEachClosedAPeriodGoOnWithBothWords`, and that the refusal named a command without `--accept-replays`, which led back to the same place. It now names both, and that test asks for it.

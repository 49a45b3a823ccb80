# known_replay_paid_twice

**Found by** `journal/recovery.md`, and shown by a model tester of the ledger.

**How it showed.** A box's answers were lost, a period paid its 9 receipts, and an older backup was restored without `latest.backup`. The next period paid the same 9.

**Cause.** `reconcile --paid` went on without the paid leases, and the next close dropped the notes.

**Fix.** A period that is known only by name is unchecked, and the group closes nothing until that close's backup turns up, or the operator gives
`--accept-replays`. `reconcile` still succeeds, and says so: refusing there would leave the name unrecorded. A close that is cut short no longer leaves
a period's file without its backup. Without the file no exact answer exists, since nothing else records the leases. Putting them in each period's file
would make it five times as large, and earlier releases refuse extra entries.

**Cost.** One more option after a restore without `payouts/`, and past a million receipts the boxes wait for it. The test of version 0.2.0's files and the
payouts audit now give that option; the test first asserts the refusal.

**Tests.** `ReconcilerTest.noPeriodClosesOnAWordAloneUntilReplaysAreAccepted` and `LedgerRestoreTest.noRepeatedCommandLosesCreditAndNoReplayIsPaidWhileTheEvidenceIsAway`.

# known_blind_starts_expire

**Found by** `journal/receipts.md`, and shown by a model tester of the ledger.

**How it showed.** A box started eight times without the ledger while calendars were a day ahead, lost its receipts file, and started so once more. All its new receipts expired.

**Cause.** The record of blind starts had room for eight, and a floor for the rest. Nor did the box leave a start whose receipts expired.

**Fix.** Ended starts are listed beside the record, 8 bytes each, so a calendar decides nothing. The list ends at 4,096, or a box that invents starts could fill
the heap; a finite memory of starts needs some floor. If a start is taken for old all the same, as under a floor from an earlier release, its first expiry
moves the box to an ordinary term. Random ids alone would not help: the ledger would still have to remember each.

**Cost.** Up to 32 KB for one box.

**Tests.** `AccountsTest.aBlindStartIsNewHoweverManyEarlierOnesReadALaterCalendar` and `CreditTest.aBlindStartThatTheLedgerTakesForAnOldOneEndsWithItsFirstExpiry`.

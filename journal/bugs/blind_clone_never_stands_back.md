# A clone that had started without the ledger lent beside its twin for good

**Found by** a model tester of the ledger, from reading. K84.

**Cause.** The ledger orders a box's starts only within their kind, and a blind start lasted as long as its term.

**Fix.** A box asks again 30 to 60 minutes after the ledger's first answer, and then begins an ordinary start, which overtakes its twin's. Doing so at the first answer would have every box that started in an outage change its term at once.

**Cost.** One more change of term for each blind start.

**Left.** A start stays blind while a restored ledger is unsure, while a file of receipts is unreadable, or after a scheduler has turned the box away for a twin.

**Test.** `ClonesTest.ofAnOrdinaryCloneAndOneThatStartedBlindOneStandsBackWithinAnHour`, seen to fail first.

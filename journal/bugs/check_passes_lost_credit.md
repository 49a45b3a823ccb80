# `check` passed a ledger that paid nobody

**Found by** a model's reading of the tests; see [weak tests](../weak-tests.md), 13.

**How it showed.** A record in which a receipt expired or was rejected, and earned nothing, kept the promise of credit.

**Cause.** `CreditRule` held the ledger only to what it had acknowledged.

**Fix.** In Hearthcast's own runs a dishonest box only replays receipts, so every one is earned. None may be rejected there, and one that
expired without an acknowledgement must be in the balance. The random trials and `worlds` use the same rule. Another program's record is
judged as before, since its boxes may lie.

**A wrong guess.** At first the rule had no exception, and seed 273 of the random trials failed it. There a box's disk went back to 5 s, which
lost four receipts, and later to a copy from 10 s that had them. By then the ledger had credited a newer term, and could not tell them from
replays. The disk lost that credit, and not the ledger. So the record now gives the span that an old disk lost, and only receipts from that span may expire unpaid.

**Test.** `CheckerTest.aReceiptThatTheBoxsOwnDiskLostMayExpireUnpaid`, and `CheckerTest.aLedgerThatTurnsAnHonestReceiptDownBreaksCredit`.

# `ledger backup` and `ledger periods` failed against a ledger of 0.5.0

**Found by** a model tester of the ledger.

**How it showed.** They waited 30 s, and said that "the answer is not a valid Periods".

**Cause.** `Periods` gained `began`, and is also the route's JSON.

**Fix.** The client takes an answer without it, as it does a snapshot.

**Test.** `LedgerGroupTest.thePeriodsOfRelease050AreRead`.

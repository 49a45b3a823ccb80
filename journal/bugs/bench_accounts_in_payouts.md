# bench_accounts_in_payouts

**Found by** the manual, which warned: "never point it at a ledger that pays people".

**How it showed.** `bench ledger --cluster` with 1,000 boxes ran against a cluster with one real box. The next payout listed the 1,000 beside it.
A trial before launch would leave them in the first payout in the same way.

**Cause.** Its accounts are ordinary ones in region 255, and accounts are never removed.

**Fix.** It refuses a ledger in which a real box has earned. An export that has a real box leaves the invented accounts out, and says how many on
standard error; that covers a trial before launch, and payouts saved by earlier releases. Leaving them out of every export was simpler, but a cluster
made for load tests could then not show its own payouts.

**Cost.** An export reads its local copy twice. The invented accounts still take memory.

**Test.** `LedgerClusterTest.theBenchmarksAccountsAreNeverPaidBesideRealBoxesAndItRefusesALedgerWithAny`.

# A late proof earned nothing, or waited for the box's next start

**Found by** [an audit](work_that_cannot_be_paid.md), and by a model tester of the fixes to the home, both from reading. A model tester of the core under faults then showed the second on real processes, as `key_change_strands_receipt`.

**How it showed.** A holder whose line was out for ten seconds never paid for what it had verified. And a proof that reached a box just after its change of key was stored, but not sent.

**Cause.** Both homes forgot a lease 5 s after its end, a limit that came from the order in which receipts leave. A lease also keeps its core's outbox, and the next core's
had already loaded the store.

**Fix.** Both keep a lease for 30 s, and the holder repeats its proof at least every 5 s. The outbox already drops a receipt that its successor has overtaken, and now does so
across terms too. An outbox watches its store, and so sends what the one before it adds.

Delaying the change of key until the last proof was the other way. It would have kept a home on a key that may be retired meanwhile.

**Cost.** Five more small datagrams to a box that has died.

**What cannot be fixed.** The proof exists only in the holder's memory, and paying without it would pay for bytes that were never sent. So some limit remains.

**Tests.** `PeerPathTest.aHolderWhoseLineIsOutForTenSeconds...`, `PreemptionTest.aProofThatComesAfterAnOutageOfItsHoldersLineIsCredited`, and in `RunCreditTest`,
`aProofThatReachesAReplacedOutboxIsSentByItsSuccessor` and `aProofOfATermThatTheLedgerHasLeftBehindIsNotSent`. All were seen to fail first.

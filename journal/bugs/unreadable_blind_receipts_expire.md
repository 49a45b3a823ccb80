# Receipts expired behind a third blind start, or a fourth clone

**Found by** a model tester of the ledger; the clones were known from reading. K11, K16.

**How it showed.** A box had started without the ledger. Its `receipts` was unreadable at two starts, and at the third all of them expired.

**Cause.** Each start with an unreadable file is blind, and the ledger kept two such open. It kept three ordinary ones.

**Fix.** Both kinds keep their [recent starts](../recent-starts.md), which has the options and the cost.

**Tests.** In `ClonesTest`, `receiptsOfABlindStartOutlastManyStartsThatCannotReadThem` and `eachProvedLeaseIsPaidOnceThroughForksRollbacksAndRestoresOfTheLedger`.

# A receipt under a lost key held up all that its box earned later

**Found by** reading the fix to [enrolling again](enrolling_again_loses_receipts.md), which left a test that was expected to fail.

**How it showed.** A receipt is under its viewer's epoch. If every server lost that key, a box that had not changed over yet sent the batch for ever, and nothing after it.

**Cause.** The ledger took any later epoch for a sign that its own keys were stale, and gave no verdict.

**Fix.** A leader that hears control, and still lacks the key a minute after it first met the epoch, answers "expired". One that is out of control's reach waits as before.
Boxes need no upgrade.

Having the box set such a receipt aside was the first idea. But a box cannot tell a lost key from a ledger that is behind or overloaded, and sending later receipts would
then have expired a good one.

**Cost.** The receipt is gone, even if a server that was away through the whole restore later brings the key back.

**Tests.** `HeldReceiptsTest.aReceiptUnderAKeyThatTheLedgerHasLostHoldsUpNoOtherOfItsBox`, whose ledger now hears control, and
`RunCreditTest.aReceiptUnderANewerKeyWaitsWhileControlIsOutOfReach`. It was not shown on real processes.

# A box whose disk hung went on lending, and kept no receipts

**Found by** a model tester of the core under faults.

**How it showed.** With its disk frozen for 60 s during an outage of the ledger, a box offered four slots and passed its health check. It was then killed, and was paid for 3.4 MB of 57.

**Cause.** Only a write that threw counted as failing. The month's count had the same gap, so a limited box took leases that it sent nothing for.

**Fix.** A write of either that has taken 10 s counts as failing until it returns: the slots go off offer, and `/health` says why.

**Tests.** `FileReceiptStoreTest.aWriteThatHangsCountsAsFailingUntilItReturns` and `AllowanceTest.aCountWhoseWriteHangs...`, both seen to fail first. The case and its control held. With a monthly limit, viewers had also been refused; in one run since, none was.

**Cost.** A disk that is that slow stops lending for a while. The receipts of the first 10 s are in memory alone until the disk or the ledger takes them.

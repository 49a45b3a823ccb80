# known_full_disk_loses_receipts

**Found by** the box's own warning, and shown by a model tester of the ledger.

**How it showed.** A box's disk was full during a ledger outage. It went on lending, and `/health` said ok. Killed 10 s after room was made, it lost all 122 receipts.

**Cause.** A failed write was only logged, and tried again at the next change.

**Fix.** While the latest write has failed the box lends nothing, fails `/health`, and tries again every second.

**Cost.** A box with a full disk stops lending. The few receipts that met the failure are in memory alone until the disk has room or the ledger answers.

**Test.** `FileReceiptStoreTest.saysThatItIsFailingUntilARetryHasWrittenAllWithNoFurtherChange`.

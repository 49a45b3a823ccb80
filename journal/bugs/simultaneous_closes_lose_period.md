# simultaneous_closes_lose_period

**Found by** a model tester of the ledger.

**How it showed.** Three closes with different names waited out an outage together. All exited with 0, and the first period, which held all
the credit, could never be exported.

**Cause.** The accounts hold two closed periods. Each close saved those in a list that it had read earlier, and then closed without condition.
One whose period was gone returned as if all were well.

**Fix.** The entry names how many periods its command saw, and the ledger ignores it otherwise; the command then saves the new one and tries again.
A close fails unless its file exists. Closes in one folder also take a lock, so that an earlier `latest.backup` cannot replace a later one.
A name that differs from an earlier one only in case is refused, since on some disks it would find that one's file and save nothing.

**Cost.** A new form of entry, and `payouts/.lock`.

**Tests.** `AccountsTest.aCloseIsIgnoredIfAnotherCameFirst` and `LedgerRestoreTest.closesAtOnceEachSaveTheirPeriod`.

# A full disk at the operator's host was blamed on the ledger, and `close` waited for ever

**Found by** model testers of credit and of the ledger, from reading. The second is K77.

**Cause.** `export`, `backup` and `close` took any error in a download for the leader's. They tried for 30 s, and called the group unavailable. And `close` waited without limit for the lock of one that was paused.

**Fix.** An error in writing ends the command at once, and names the file. A close waits ten minutes for its turn, and then exits with 1 and says why.

**Tests.** `LedgerGroupTest.aFullDiskOnThisHostIsNotBlamedOnTheLedger` and `aCloseGivesUpOnOneThatIsPaused`.

# A scheduler dropped its directory with a damaged table of ISPs

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** In a test, a scheduler that alone knew a setting lost a file under `isps/`. It then followed a restored control, and the setting was gone.

**Cause.** The directory counted as read only together with its table.

**Fix.** The scheduler keeps the directory, and waits to start until it has fetched the table again.

**Test.** `IspRolloutTest.aSchedulerWhoseTableIsDamagedStillTellsARestoredControlWhatItKnows`.

# close_guesses_and_pays_twice

**Found by** a model tester of the operator's tools, with two ledger groups and two cluster folders.

**How it showed.** The first group was restored, and a folder that lacked the last period closed the next. Both periods paid the same 1.7 MB.

**Cause.** `close` reconciles unasked from `latest.backup`. Its guard asked only the first group which periods exist. A lone group had no guard at all.

**Fix.** The guard asks [every group](../ledger-groups.md), and the servers that keep sightings.

**Cost.** With none of those servers in reach, a restore needs `reconcile`, as the manual says.

**Tests.** `GroupsApartTest.aPeriodThatOnlyTheSoundGroupKnowsStopsAClose`, `LedgerRestoreTest.aFolderThatLacksTheLastCloseDoesNotReconcileALoneGroupUnasked` and `PayoutHistoriesTest`.

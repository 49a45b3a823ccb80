# recovered_ledger_pays_period_again

**Found by** a model tester of the ledger's fixes.

**How it showed.** All three disks came back from before a close, and the operator ran `recover`. A folder that lacked that period closed the next, and both paid the same 7,222 receipts.

**Cause.** `close` asked how many periods [other servers had seen](../ledger-sightings.md) only for a group in doubt, and a recovered group is in none. Its leader's first report also replaced the higher count.

**Fix.** Those servers keep the highest count, and every `close` refuses while a group knows fewer. `reconcile` then takes `--paid` names for that group, as after a restore, and lowers the count to what the group knows.

| Other way | Why not |
|---|---|
| Never lower the count | After periods that were lost unpaid, `close` would refuse for good. |
| Put the group in doubt unasked | `--paid` would then give up the credit since the recovery, without `--accept-loss`. |
| Spare a group that recalls a restore | Old disks may recall one too. |

**Cost.** A silent server delays `close` and `reconcile` by 3 s, or more with more groups than cores. One that missed a `reconcile` which left periods unnamed has the operator asked again.

**Left.** If no server that saw the period answers, only `payouts/` guards the close. To refuse then would make every close depend on servers outside the ledger.

**Tests.** `GroupsApartTest.groupsThatWentOnFromOldDisksPayNoPeriodAgain` and `theWordThatLostPeriodsWereNotPaidIsNeededOnce`, and `OnlookersTest.aPeriodThatARecoveryLostIsRememberedUntilTheOperatorHasSpoken`.

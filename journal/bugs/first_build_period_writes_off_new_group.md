# Naming a period of the first release wrote off a newer group's credit

**Found by** a model tester of the operator's tools.

**How it showed.** The first release closed 2027-01. A group was added later, earned, and was restored. `reconcile --paid 2027-01` counted all of that group's open credit as paid.

**Cause.** That release did not record how many groups a period spanned, and an unknown span counted as all. Counting it as none had once [paid a group twice](reconcile_ignores_paid.md).

**Fix.** A group that has closed any period shows by those whether it was there. For one that has closed none, nothing tells, so `reconcile` refuses and asks for `--closed-after-backup`.
An adapted copy of the case answers "no".

**Test.** `LedgerRestoreTest.aPeriodWithNoRecordOfItsGroupsWritesNoGroupsCreditOffWithoutAWord`, seen to fail first.

# restored_group_lowers_others_ceiling

**Found by** a model tester of the operator's tools, with two ledger groups.

**How it showed.** The first group was restored without `payouts/`. A third of an honest box's pay in the second group was then held.

**Cause.** A group that no file tells when the last period ended counts from the `reconcile`, and all groups' ceiling came from the first.

**Fix.** The period begins at the earliest start that [any group](../ledger-groups.md) knows. Every group now records that by both calendars.

**Cost.** None.

**Test.** `GroupsApartTest.aGroupThatCannotTellWhenThePeriodBeganLowersNoCeiling`.

# repeated_close_leaves_out_group

**Found by** a model tester of the operator's tools, with two ledger groups.

**How it showed.** A close failed on a full disk, and the first group was then restored. The repeat said that the period was closed, and the export had only the second group.

**Cause.** `PeriodSpans` read a period's span from the first group alone, and took 0 to mean that whoever knew it was all.

**Fix.** [Any group that has closed it](../ledger-groups.md) gives the span, so the repeat closes it in the first group too. A close that fails now says to repeat it with the same name.

**Cost.** None.

**Tests.** `GroupsApartTest.aRepeatedCloseTakesInAGroupThatHasLostIt` and `PayoutHistoriesTest`.

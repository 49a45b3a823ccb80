# One slow box in another region made a home refuse, while the others had room

**Found by** a model tester of the fixes. It came from [the fix for surges](worlds_collapse.md), and was never released.

**How it showed.** With no boxes at home and no origin, 8 of 136 requests were refused when one of another region's five boxes was slow.

**Cause.** One slow reading counted as a full link. The home then passed over all of that region's boxes for 8 s, so no quicker one could correct it.

**Fix.** The link is full only once three different boxes in a row have been slow.

**Cost.** World 2683 refuses 12,120 per 100,000, for 9,397.

**Test.** `NeighboursTest`, written with the fix. The case held; its control was not run.
The test was later seen to fail with one slow box counted as a full link.

**A lead, by reading:** the set of slow boxes never ages. That is no fault in itself. A full link only raises the least speed that is asked of other regions, their measured speed lapses after 8 s, and one quick box empties the set.
Three slow boxes that are far apart in time, with no quick one between, counted as a full link. A gap of a minute now empties the set.

# A shard ordered the same fill twenty times a second, for ever

**Found by** tracing random seed 910533 for [the late top rung](top_rung_returns_late.md).

**Cause.** The shard checked that the cells which it ordered would fit a cache alone. The box needs them to fit beside what it has of the same shelf, which never makes way.
So it declined at once, was idle again, and got the same order. That used up the shard's allowance of fills. It takes a cache that is smaller than one shelf.

**Fix.** `ShelfPlan.beside` leaves out the tiers that do not fit beside those that are held.

**Test.** `CachesTest.aBoxIsNotOrderedToFillRungsThatCannotFitBesideTheLowerOnes`, written first: 2,142 orders in place of 4.

# An upgrade stopped the second format of a title that 0.4.0 published in place

**Found by** a model tester of upgrades.

**How it showed.** Once the store's signatures expired, HLS played and DASH got 503.

**Cause.** An origin looked for a further top manifest only under the names that its own release makes up.

**Fix.** A top that is not there under those is paired with one of the index's remaining tops, by how their paths end. The index keeps no order of its tops to go by.

**Test.** `InPlaceLinksTest.aFurtherTopIsFoundUnderTheNameThatAnEarlierReleaseGaveIt`, seen to fail first.

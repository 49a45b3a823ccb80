# New origins were healthy before they had a recording that had moved to them

**Found by** a model tester of origins, the cap and sites.

**How it showed.** Three added origins became all the keepers of an event. `status` passed while they had at most 12 of 23 segments, and a new disk at the old origin lost the rest.

**Cause.** `Repair.mend` compared a live title only with the other keepers, which were as empty, and cleared the count that another thread had set while it copied from the past keeper.

**Fix.** One class, `LiveRepair`, does both. A new keeper is unhealthy until it has all that an ended index lists, or is level with every origin. While every keeper in reach says that it lacks some of an edition, viewers' reads go to the other origins too. See [the design](../inventory.md), which has the costs.

**Test.** `RecordingsTest.newKeepersDoNotVouchForEachOtherAndCannotAllBeRetired`, and for viewers `ManyOriginsTest.whatNoKeeperHasYetIsServedFromAnOriginThatKeptItBefore`.

# A recording lost all from before its publisher's restart when origins got new disks

**Found by** a model tester of origins, the cap and sites.

**How it showed.** Two origins got empty disks in turn, and `status` passed after each. Afterwards 15 to 18 of the first 18 segments were on no disk.

**Cause.** A restarted publisher begins a new edition that lists the earlier one's segments. `Repair` counted only the current edition, both for what was uncopied and for what was damaged.

**Fix.** Each edition's keepers count what the published index lists of it. One that does not keep the published edition reads that index from an origin that does. See [the design](../inventory.md), which has the costs.

**Test.** `RecordingsTest.whatAnEarlierEditionLacksCountsWhileThePublishedOneListsIt`, and the seeded `wheneverAllAreHealthyAnyOneDiskMayGo`.

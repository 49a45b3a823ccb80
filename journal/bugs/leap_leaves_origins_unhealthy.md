# After a leap, origins missed a segment that had never been stored

**Found by** a model tester of the fixes to origins. It came with [the inventory](../inventory.md).

**How it showed.** Both origins crashed under an event that had had a standby, and returned with their disks. After the end, both reported a missing segment for good.

**Cause.** The leap carried on from the last index that the publisher had made. That names the segment whose upload had just failed.

**Fix.** It carries on from the last index that it has offered to an origin. An index goes only after its segments are confirmed, and no player can have seen a later one.

**Not chosen.** Sending the segment again in the new edition, where whoever reads a track in order could meet it twice.

**Test.** `HandoverTest.aLeapNamesNoSegmentThatWasNeverStored`, seen to fail first. The tester's script holds.

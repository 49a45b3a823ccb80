# A candidate on a full disk stood still, and its health did not name the disk

Seen by a model tester of the operator's tools, and traced when it came again.

**Cause.** If Ratis cannot store its own vote, its election thread ends, and nothing hears of that.

**Fix.** A candidate that has asked for no vote in 15 s has a fault of its disk, and starts over once that takes writes.

**Test.** `LostDiskTest.candidateThatCouldNotStoreItsVoteNamesTheDiskAndCarriesOn`.

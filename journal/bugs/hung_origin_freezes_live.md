# One origin's hung disk froze a live channel for 25 s, in two ways

**Found by** a model tester of clients' records under faults.

**How it showed.** With the other origin healthy, the playlist stood still for 27 s, and segments were lost. Either that other origin had failed an upload within a minute, or the channel had been taken over and the disk hung for reads too.

**Cause.** `OriginClient` left a hung origin only for one that had not failed in the last minute. And `Fence` read the term's file before the write and outside `DiskWatch`, so the origin reported a quick disk.

**Fix.** An origin is passed over only if it failed within 5 s before the call began, or since. Reading the term counts as a write while it lasts.

**Test.** `HungOriginTest.itDoesSoThoughTheOtherFailedAWhileAgo` and `itDoesSoIfTheDiskHangsAtTheTerm`, seen to fail first.

**The first case still breaks.** In its one run after the fix, at a load of 94, the gateway's playlist stood still for 12.5 s, against a limit of 12 s and 2.1 s in the control.
The publisher's progress lines were even, so the rest seems to lie between the origins and the home, perhaps until the origin calls its disk stuck after 10 s. That was not traced.

**Cost.** While one origin refuses everything and the other takes over 2 s for a write, an upload is begun again up to every 5 s, where it was every minute.

**Later.** A call also waited 25 s if the disk first hung in a trim's listing, or in the listing with which a restarted origin confirms a term. Both now count as a write while they last.
`aTrimDoesNotWaitForADiskThatHangsInAListing` and `anUploadLeavesADiskThatHangsWhileTheTermIsConfirmed` were seen to fail first.
Writing a term's file is watched too. That has no test, since a named pipe cannot hang it.

**Left.** Two calls still waited 25 s. The first still does, and its test is expected to fail; the second is fixed in [`hung_disk_stops_takeover`](hung_disk_stops_takeover.md).

- An upload, if the disk first hangs within those 5 s: `anUploadReturnsToAnOriginThatFailedJustBeforeTheOtherHung`. The same rule lets a slow write finish while the other origin refuses everything. If it lapsed during a call, a write of over 5 s would be broken off every time.
- A standby's questions to all origins: `aStandbysClaimDoesNotWaitForADiskThatHangs`. A claim needs every origin's word, so giving up sooner would cost a new edition whenever a disk is only slow.

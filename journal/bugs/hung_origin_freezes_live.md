# One origin's hung disk froze a live channel for 25 s, in two ways

**Found by** a model tester of clients' records under faults.

**How it showed.** With the other origin healthy, the playlist stood still for 27 s, and segments were lost. Either that other origin had failed an upload within a minute, or the channel had been taken over and the disk hung for reads too.

**Cause.** `OriginClient` left a hung origin only for one that had not failed in the last minute. And `Fence` read the term's file before the write and outside `DiskWatch`, so the origin reported a quick disk.

**Fix.** An origin is passed over only if it failed within 5 s before the call began, or since. Reading the term counts as a write while it lasts.

**Test.** `HungOriginTest.itDoesSoThoughTheOtherFailedAWhileAgo` and `itDoesSoIfTheDiskHangsAtTheTerm`, seen to fail first.

**The first case still breaks.** In its one run after the fix, at a load of 94, the gateway's playlist stood still for 12.5 s, against a limit of 12 s and 2.1 s in the control.
The publisher's progress lines were even, so the rest seems to lie between the origins and the home, perhaps until the origin calls its disk stuck after 10 s. That was not traced.

**Cost.** While one origin refuses everything and the other takes over 2 s for a write, an upload is begun again up to every 5 s, where it was every minute.

**Left,** by reading and not run: a call still waits 25 s if the disk first hangs within those 5 s, in a trim's listing or while a restarted origin confirms a term. So do a standby's questions to all origins.

# Two drains at once refuse viewers

**Found by** a model tester of the fixes. It is what is left of [two_drains_hide_boxes](two_drains_hide_boxes.md), and no regression: e04b115a refused 1 of 36 requests.

**How it showed.** Two of three schedulers are drained at the same moment, with a cap of 0. Both commands exit with 0, and a gateway answers 503 for runs that the boxes hold, while they move.
At 6cf84bec that was 3 of 45 and 2 of 34 requests, and a third run held. Drained in turn, none of 57 was refused; 2 s apart, none of 25. It needs central to have no room.

**Cause.** `DrainedShards` keeps one time and one earlier set for all drains. Both of these show in virtual time; which of them the real processes met was not traced.

- If a shard sees the two changes one by one, `places & earlier` passes over the first at once, while it still has its boxes.
- If it sees them as one, it passes over neither for 60 s, so viewers do not look where the boxes have gone.

Undoing both drains had the same fault: viewers stopped looking beyond the two shards while the boxes were yet to return.

**Fix.** An answer could only say "skip that shard and look beyond", or nothing, and neither is right while boxes are in both places. It now has a flag, `moving`, for a minute after any change to or from several drained schedulers.
A search that has it passes over none of its region's shards, and asks those that are named as down from its second round, so one that was drained and stopped costs nothing at first. It may go round four times outside the home's allowance.

**Tries.** Forty timings of 20 requests each, in virtual time, with the drains 0, 2, 15 and 30 s apart and one or three boxes, now refuse none. Of 200 requests, with one box and no time between the drains, 35 were refused before.
The flag alone left 3: a box that tries the other drained shard first is at none for up to 0.9 s, and the viewer had spent its free asks by then.

Three other ways were thought through and not built. A time for each place only moves the gap. A shard cannot name itself as down, and the others do not know when it is empty.
Making `drain` wait for an earlier one would not cover two commands that race, unless control's rules changed.

**Cost.** A spare bit of the answer's flags, which earlier releases neither set nor read; the protocol stays at version 3. Their homes are told what they were before, and keep the fault. For that minute, a pool that lacks boxes asks more shards.
With one drain, or none, nothing changes.

**Tests.** In `DrainedShardsTest`, seen to fail first: `aViewerFindsTheBoxesThatAreYetToMoveWhenOneDrainFollowsAnotherAtOnce`, `aViewerFindsTheBoxesThatHaveMovedWhenTwoDrainsArriveAsOne`, `viewersFindTheBoxAtEveryMomentOfTwoDrains`
and `aViewerFindsTheBoxesThatAreYetToReturnWhenBothDrainsAreUndone`. `aSchedulerThatWasDrainedAndStoppedIsNotAskedWhileAnotherHasTheBoxes` pins what the fix must keep.

**On real processes** the fix is not shown. With three boxes, two runs refused none of 102 requests during the drains, but the one run without the fix refused none of 51 either.
After both drains were undone, the first run with the fix refused 1 of 35, at a load of 200 on 32 cores, and its reason was not recorded. The second, which would have recorded it, refused none of 39, as did the run without the fix.
That refusal was not traced. In virtual time, undoing with three boxes refuses none of 880 requests, against 26 before.

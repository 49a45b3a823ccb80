# Two drains at once refuse viewers

**Open. Found by** a model tester of the fixes, too late to change the core and test it again. It is what is left of [two_drains_hide_boxes](two_drains_hide_boxes.md), and no regression: e04b115a refused 1 of 36 requests.

**How it shows.** Two of three schedulers are drained at the same moment, with a cap of 0. Both commands exit with 0, and a gateway answers 503 for runs that the boxes hold, while they move.
At 6cf84bec that was 3 of 45 and 2 of 34 requests, and a third run held. Drained in turn, none of 57 was refused; 2 s apart, none of 25. It needs central to have no room.

**Likely cause.** `DrainedShards` keeps one time and one earlier set for all drains. Both of these show in virtual time; which of them the real processes met was not traced.

- If a shard sees the two changes one by one, `places & earlier` passes over the first at once, while it still has its boxes.
- If it sees them as one, it passes over neither for 60 s, so viewers do not look where the boxes have gone.

**Fix to try.** A time for each place would mend the first, but would then give both orders the second's minute. So viewers must also look beyond a shelf's two shards while both are drained and may still have boxes.
One way is for a drained shard to be named as down once it is empty, and not by the clock. Neither was tried.

**Tests.** Two in `DrainedShardsTest` are expected to fail, each with `NO_CAPACITY`.

- `aViewerFindsTheBoxesThatAreYetToMoveWhenOneDrainFollowsAnotherAtOnce` keeps the box from moving by losing its acks. It passes with one drain, or with both in one change.
- `aViewerFindsTheBoxesThatHaveMovedWhenTwoDrainsArriveAsOne` passes with the drains 30 s apart, or if the viewer comes after 61 s.

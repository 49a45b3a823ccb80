# A home spends its rare tries on dead shards

**Found by** a model tester of all the loads, on real processes. It came with [the pauses of unanswered homes](../unanswered-fleets.md), and no release has it.

**How it showed.** Thirty homes started while all schedulers were dead. A minute later only another region's returned. Of the homes, 26 had nothing after 35 s, and 17 after 100. On 0.7.0 all played within 9 s.

**Cause.** `Silence` had one turn for the whole home, up to 25 s apart. It went wherever the home's `Search` stood, which is mostly a dead shard of its own region.

**Fix.** Other regions' shards have turns of their own, at the same pace. Giving each turn to the server that was tried longest ago was not built: it would make a home wait up to three pauses for its own region, which is the common case.

**Cost.** While every region is silent, a home asks twice as often as in calm, half of it abroad. The benchmark's generator asks only at home, so it does not show that.

**Test.** `UnansweredFleetTest.viewersWhoseRegionStaysDeadFindAnotherWithinOnePause`. On real processes all thirty now played within 24 and 27 s, in two runs. The script needs a library from outside the project, and is not kept.

**Still open.** If only some of a region's own shards return, each dead one can cost a home a pause. `DeadShardsTest.andTheOnlyOneThatHas` is expected to fail.

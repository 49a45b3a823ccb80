# preheat_sticks_in_full_caches

**Found by** a model tester of the fix for [preheat_leaves_out_middle_rungs](preheat_leaves_out_middle_rungs.md).

**How it showed.** With caches full of films that viewers watched, `--preheat` of a title whose two copies took a fifth of them ran into its time limit.

**Cause.** A shard that rations offered a preheat's copies at their ordinary worth. A second copy spares little harm, so no box gave anything up for it. That fix had made it wait for more rungs.

**Fix.** Up to two copies of a cell that a publisher waits for are worth more than any other, and are not given up meanwhile. That replaces the weighing of middle rungs as top ones.

**Test.** `CachesTest.aPreheatMakesRoomInCachesThatAreFullOfWhatViewersWatch`.

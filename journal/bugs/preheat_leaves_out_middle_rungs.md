# preheat_leaves_out_middle_rungs

**Found by** a model tester of shards and the cap.

**How it showed.** While viewers watched another film, `publish --preheat` passed with no box holding the middle rung. With the origin dead, that rung got 503.

**Cause.** The rule that middle rungs wait for a quiet fleet was applied to a preheat too, both in seeding and in the count that ends the wait.

**Fix.** Every cell that a publisher waits for is seeded and counted. A shard that rations first weighed such a cell as a top rung, which [was not enough](preheat_sticks_in_full_caches.md).
Rationing puts rungs on different boxes, so the count is now of the rarest cell, and not of boxes that have all.

**Cost.** A preheat in a watched fleet takes the middle rungs from the origin too, as in 0.6.0.

**Test.** `CachesTest.aPreheatPutsMiddleRungsOnTwoBoxesWhileViewersWatch`, with ample, rationed and full caches.

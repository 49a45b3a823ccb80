# A joining crowd was promised the top rung on the origin's word (K102)

**Found by** a model's run of [a sixth of a region](region_keeps_refusing.md). The fix that let [live advice count on a free cap](live_advice_ignores_free_cap.md) caused it.

**How it showed.** 446 requests were refused in the first 20 s of a crowd of 18,519. A trace of each showed a promised top rung of the channel's first segments, mostly with a stripe that no relay had.

**Cause.** Advice counted on the origin until the channel was a throng, which means that it needs four times the cap. So thousands were promised the same spare room.
By the time they came for it they were a throng, whose viewers get two bids at an origin.

**Fix.** It counts on the origin only while shards name no more relays than the smallest audience gets, which is two for each stripe, and are not shortening their lists.
The same run then refused nothing in its first 80 s, and was stopped there.

**A try to shrink it that failed.** The same rate of joining, with 30,000 boxes and 1,000 other viewers, refused nothing without the fix.

**Cost.** A channel with more relays than that is advised by its relays alone, as in 0.5.0.

**Test.** `LiveAdviceTest.aCrowdIsNotPromisedWhatOnlyTheOriginHas`, seen to fail without the fix.

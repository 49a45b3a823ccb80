# A sudden squeeze on a shared link refused nearly everything

**Fixed behind short queues, and open behind long ones (K95). Found by** `OverloadTest`; see [backing off](../backing-off.md).

**Cause.** A home took only replies as evidence of a jam, and those come last. Counting the link's packets by kind, in the squeeze's third second greetings had risen from 81 a second to 2,578, and asks from 6 to 428, on a link of 3,400.
Each home had given up two boxes, doubted the rest, and was looking for more on the top rung.

**The try, 16e70021.** Boxes and shards seldom fail together. If an ask is overdue, and nothing at all has come since the home doubted its boxes, the way is blocked. That is a jam once it has lasted 0.3 s, or if another source falls silent within 4 s.

That alone failed an older test: at 1.2 times behind 2 s, homes relapsed, and 14% were refused after the first 12 s, for none. Three nearby loads showed that it was no chance. Lists that homes had asked for
before the jam arrived seconds later, and each cost ten greetings. So in a jam, a pool with two boxes that answer, have the segment and have not been full now ignores new grants.

Refused in the first 12 s, in percent:

| Demand over capacity | 1.2 | 2 | 3 |
|---|--:|--:|--:|
| The excess | 17 | 50 | 67 |
| A queue of 50 ms: without it, with it | 17, 11 | 50, 23 | 79, 46 |
| 250 ms | 27, 20 | 51, 33 | 78, 59 |
| 2 s | 49, 39 | 76, 54 | 100, 100 |

At twice capacity, the first rule alone gives 25, 33 and 64.

| Failed try | Result at twice capacity |
|---|---|
| A jam at the first overdue ask | 9% behind 250 ms, and 61% behind 2 s. But one path that slows to 350 ms then loses its top rung at once, which `CongestionTest` forbids. The rest were tried on top of this. |
| No repeated greetings until something is heard | 76% behind 2 s: they only came later |
| Bidding at the doubted boxes without waiting for them | 89%, since bids cost more than greetings |
| In a jam, also blaming no box for unanswered greetings | 48 to 51%, and 60% at 2.2 times. That would have passed the test only by chance. |

**Why it was undone.** A change that is made only to refuse less may not refuse more on a published scenario. With the second rule `metro-premiere` refused 0.7 per 100,000, and without it 0.2. That is a few requests on one seed, and may
be chance; no other seed was run. The first rule cannot stay alone. Three narrower forms of the second were tried. One, for a queue of 210 ms or a bid that had outlasted its patience, gave 0.4 there. The others, for a measured
queue of 210 ms or of 1 s, failed `homesHoldBackWhenOnlyTransfersAreHeldUp` at 1.2 times behind 2 s. That case is fragile: at e04b115a too, one of four loads from 1.19 to 1.22 times relapses, and exceeds the limit.
Homes returned together; [that is mended](../top-rung.md#jams).

**Why it is back.** With homes returning apart, all of `OverloadTest`'s ordinary cases pass with it. Seeds 1 and 2 of `metro-premiere` refuse nothing, and downgrade 878 and 1,228, both with it and without.
[Other scenarios and worlds](live_advice_ignores_free_cap.md) were run only together with other fixes, and one world refuses more. `behindAShortQueueEvenTheFirstSecondsRefuseNoMoreThanTheExcess` is its test.

**What no try mended.** Behind a queue of 2 s, a round trip takes a request's whole time. The queue fills in the first 2 s, in which most homes have sent nothing and cannot know, and all that start in the first 4 s are lost.

**Test.** `OverloadTest.theFirstSecondsOfASqueezeRefuseNoMoreThanTheExcess`, which is expected to fail.

## More tries behind 2 s

Refused in the first 12 s at twice capacity, in percent, for a mark of 50. In every one, nearly all requests of the first five seconds are lost.

| Try | Seed 1 | 2 | 3 |
|---|--:|--:|--:|
| None | 52 | 48 | 54 |
| With nothing heard, only the present run's boxes are doubted | 51 | | |
| A lowest rung that fails on a blocked way is a jam | 51 | | |
| So is a silence after one slow trip | 55 | | |
| A blocked way has 3 s of patience at once | 50 | | |
| That, and the lowest rung's rule | | 48 | 51 |
| All four | 49.8 | | |
| Doubted boxes are greeted only once something is heard, or after 1 s | 71 | | |
| The same with 6 s, the patience and the lowest rung's rule | 67 | 66 | 67 |

None was kept, since the gains are within what seeds differ by. Holding greetings back cuts the load from 2.5 to 1.6 times capacity, and is far worse: their answers are how a home measures the queue.
The test passed on seed 2 by chance, so it now also asks for three times capacity.

**Other seeds (K148).** The other 19 cases of `OverloadTest` pass on seeds 2 and 3. On seed 4 one refuses 20% for 17%, at 1.2 times capacity behind 2 s. It was not traced, and is counted as this bug.

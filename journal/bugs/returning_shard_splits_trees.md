# After a scheduler's return, live channels stayed downgraded

**Found by** a simulation: `six-matches` with one of its two schedulers away from 60 to 90 s. It has not been run on real processes.

**How it showed.** From 10 s after the return until the end, a minute later, 60 to 90% of live requests were downgraded.

**Cause.** We printed each shard's trees every 5 s, on seed 740213. The cap is about 57 Mbps, and one set of a channel's roots takes 5.6.

| Time | What happened | Roots take, in Mbps |
|---|---|--:|
| Before | Each shard has three channels, and the largest is on both | 51 |
| 63 s | Viewers turn to the survivor, which builds trees of its own | 61 |
| 75 s | The dead shard's boxes arrive with theirs. Service is nearly back at 85 s. | 63 |
| 95 s | Boxes go home, and take a random half of every tree along. Each shard mends its half with new roots. | 87 |
| 110 s | Nothing takes them away again. Over the whole run, the origin turns away five bids in seven. | 84 |

Nothing had needed mending: a relay that changes shards keeps its parents and its guests.

**Fix.** A scheduler's return moves nothing that works. A box stays where it is for as long as it relays. A shard whose trees for a channel depend on another's boxes goes on calling that one down, to that channel's viewers alone, and their pools stay until an answer says otherwise.
Without the second part they would return to a shard that has only the boxes that nobody wanted as relays. The two parts were not run apart.

| Seeds 880201, 880202, 880203 | 0.7.0 | Now |
|---|--:|--:|
| Refused per 100,000 | 411; 440; 243 | 148; 49; 136 |
| Requests refused after the return | 78; 103; 79 | 0; 0; 0 |
| Downgraded per 100,000 | 19,169; 22,559; 19,038 | 5,913; 5,137; 6,015 |
| Downgraded in 5 s, of about 700 live requests, from 40 s after the return | 633; 658; 440 | 9; 22; 15 |
| The same, just before the fault | 2; 10; 8 | 2; 10; 8 |

"Now" also has [the longer pauses of unanswered homes](../unanswered-fleets.md), but not their change to jams.

**Not mended.**

- **The mark of 5 refusals is missed.** All that are left come in the 25 s after the scheduler *dies,* when most live requests are downgraded too. The survivor builds new trees beside the dead shard's, which still work, and it cannot see their roots.
  Next: have it count the dead shard's part of the cap as taken until those boxes have come, and enlist nothing for a viewer whose relays still serve.
- **Seed 740213 refused more with the first version of the fix:** 602 per 100,000, for 182. It downgraded 8,296, for 20,201. Four seconds after the return, one segment of the largest channel failed for all 144 of its viewers. The origin's share had just dipped to about 52 Mbps, with 72 of roots. We did not trace that part, nor run this seed again.
- Two merged trees keep up to three roots a stripe, which is why they take 63. `dismissWeakRoot` could go down to one while roots exceed the whole cap.
- The simulator's random faults still have no low-latency channels.

**Cost.** The returned shard has fewer boxes until the channels end, or their audiences turn over: 134 of its 390 after 50 s. A scheduler that is added gets no relays either.

**Test.** `SmallTreesTest.aChannelKeepsItsTreesWhenItsFirstShardReturns`.

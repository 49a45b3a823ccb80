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

**Cost.** The returned shard has fewer boxes until the channels end, or their audiences turn over: 134 of its 390 after 50 s. A scheduler that is added gets no relays either.

**Test.** `SmallTreesTest.aChannelKeepsItsTreesWhenItsFirstShardReturns`.

## The refusals when the scheduler dies

What was left came in the 25 s after the death. We counted the origin's bytes by who took them. **Short** is the same scenario for 52 s, with the death at 26.

**Cause.** The survivor ordered roots for the dead shard's viewers, whose trees still worked. That overran the cap. Roots were then late, so their children turned to the origin too, and roots got 25 Mbps of the 50 that they need.
Later refusals came 14 to 22 s after the death. A grant has 64 leases, which a root's child uses in 16 s, and it can renew only once both have joined another shard. That took up to 18 s.

**Fix.** For 20 s after a silent shard's viewers or relays of parts begin to come, a shard orders a root for that channel only if a viewer has no relay. And roots of parts and their children beat every 4 s, so they move sooner.

| Short, refused / downgraded per 100,000 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|--:|--:|--:|--:|
| Before | 910 / 24,391 | 1,132 / 21,132 | | |
| Children of roots rank lower at the origin (not kept) | 1,267 / 19,705 | | | |
| No roots meanwhile, except for any home without a source | 0 / 3,555 | 12 / 3,592 | | |
| Except for a viewer | 0 / 3,432 | 320 / 2,448 | 62 / 6,863 | 0 / 344 |
| **That, and the first two levels beat every 4 s** | | 0 / 517 | 25 / 5,228 | 0 / 836 |
| All relays of parts do (not kept: they can be two thirds of a shard's boxes) | | 0 / 37 | 0 / 1,599 | 0 / 1,808 |

The last two rows shortened the beat only at an ack. The kept code also does so at a beat.

| The whole scenario | Refused / downgraded | Refused from 60 to 90 s |
|---|--:|--:|
| Third row's rule; seeds 990301 to 990303 | 12 / 2,964; 0 / 874; 12 / 1,827 | All |
| As kept; seed 990311 | **339** / 3,974 | None |
| 990312 | 0 / 883 | None |
| 740213, which had refused 602, and then 148 | **41** / 1,448 | All |

**The mark of 5 is still missed.** On the last two seeds, downgrades from 40 s after the return are as before the fault. On 990311 they are not.

- **Merged trees keep too many roots.** On 990311 the largest channel kept up to three a stripe, and the returned shard built a further tree for eight viewers. The origin was full from then on, and 42 s after the return whole stripes fell late.
  Next: have `dismissWeakRoot` go down to one while a shard's roots of parts exceed the cap that is really left, and send a viewer back to the trees that exist.
- **With four schedulers nothing is gained.** The dead one's boxes scatter, so no shard inherits a tree. Short gave 11, 11 and 152 refused without the wait, and 22, 11 and 152 with it.
- We did not trace 740213's 41, and its 602 did not recur.

**Cost.** For those 20 s a root that really has died is not replaced, and its children fetch from the origin. Roots and their children leave a shard that is silent for about 6 s.

**Tests.** `PartsTest.aShardOrdersNoRootsBesideThoseOfADeadOneWhoseTreesStillWork` and `rootsBeatOftenEnoughToLeaveADeadShardBeforeTheirChildrensGrantsRunOut`.

**Random faults** now have a low-latency channel from seed 2,000,000,000. At first 5 of 24 failed. The three that we read had a cap of 10 to 13 Mbps, and one set of roots takes about 6. Those worlds now have 30 Mbps more, and 40 of 40 pass.

# Planted faults

A model read the checks of 0.5.0, and listed those that were blind or had been loosened. To show that a mended one sees, a fault was planted in a record, or in a class that was compiled beside the product and never into it.

| | What went unseen | Planted fault | Caught by |
|---|---|---|---|
| T6 | Wrong grants, but for one test in real time | Any two routers are taken to connect; a shard sends relays no orders | `MixedRoutersTest`, on 4 seeds of 8; `PlacementBenchTest`, with 1,442 `wrong_segment` |
| T8 | A lease paid twice | Records in which two totals overlap, a total covers a lease that was paid alone, or one is a byte over its proofs | `CheckerTest.brokenRecords` |
| T9 | A total's earlier leases | A record with a proved lease that was never held | The same |
| T10 | A total lost before it is sent | A record in which a box drops one | The same |
| T11 | A real origin's share moving | An origin keeps its share after its lease; control never reviews shares; it does not wait for most of control | `MovingShareTest` for the first two; `LeasedCapTest.aShareStaysPut...`, with 1,600,000 usable of 1,200,000. |
| T11 | What the other sites really send | Made-up records in which they claim the whole cap and send 65% of it | The audit's `shares_move`, in `tools/test_tools.py`. It also noticed a real record whose bytes were cut by a third; unspoiled, that had 81% and 79%. |
| T12 | Datagrams and the directory under the cap | An origin sends each datagram for a shard 300 times, and pays for one | `DrillTest.livePlaylistsStayFresh...`: 3,758,000 bytes in a second, for 3,750,000 |
| T12 | Placement | Each reply to a home but a welcome is sent 30 times, and counted once | The same drill, with 1.21 of the cap; 0.96 without the fault |
| T12 | Control's directory | Schedulers refuse homes the directory, and control ignores its share and pads every fifth reply to 500 KB | The same drill, with 1.32 of the cap |
| T13 | A revoked home among old disks | A scheduler does not wait for word of control | `DirectorySyncTest.aSchedulerWhoseDiskMayBeOld...` |
| T13 | A liar's 30 slots | None: the [real fault](hoarding.md) is still there | `LiarsTest.aLiarHoldsNoMore...`, expected to fail |
| T14 | An automatic stream's fall to a lower rung | A home never takes a lower rung; records with a refusal, a late answer, or another moment's bytes | `GatewayViewersTest`, with 204 refusals for none; the audit's `falls_in_time` |
| T15 | A frozen live playlist | A home gets no index after a channel's ninth | `GatewayViewersTest`, with 200 stale reloads for none |
| T16 | The audit's rule for totals | A drill's record in which two totals overlap, or one lease carries over a segment | `paid_for_verified`. `tools/test_tools.py` has both, and nine more made-up records. |
| T17 | A late server's lower cap | `status` says nothing of it | `RecallTest.whatOnlyTheLastServer...` |
| T18 | The cost of light faults | A tenth of lateness lowers the rung | `RecoveryTest.norDoTwoInARow` and `aSecondOfBrokenTransfers...` |
| T19 | A file that grows late | None: the real fault is still there | `StandbyTest.whatAFileGains...`, expected to fail |
| T20 | Two bad worlds getting worse | That of T18 | `SearchTest.thoseTwoKeepThePromisesAndGetNoWorse`: 20,846 downgraded for 4,323 |
| T20 | A cluster that never starts, in `HungOriginTest` | None: [the bug is fixed](bugs/hung_origin_holds_publisher_up.md) | `anUploadReturnsToAnOrigin...`, which must now pass |
| T21 | Whether the directory refuses anyone | It gives an empty success in place of each refusal | `DirectoryUnderCapTest.aCrowdGetsTheWholeShare...` |
| T22 | A copied folder that lends | A copy offers its slots | `CopiedFolderTest.aCopyExpiresNoReceipt...` |

## The four seeded tests, before their fixes

| Test | Code | Seeds that failed |
|---|---|---|
| `RecordingsTest.wheneverAllAreHealthy...` | The parent of 35be1a28 | [2 of 3](inventory.md) |
| `CloneStory` | 1489b13f | [87 of 100](recent-starts.md) |
| `SuccessionTest.throughLagLoops...`, as ef37cd2b added it | Its parent, f2478373 | 6 of 6, each on the segments that players got |
| `CutLinksTest` | The parent of 97a75ee3 | [24 of 40](bugs/severed_site_freezes_live.md) |

## Choices

- Random trials give automatic streams the negative seeds. A third player among the others would have changed the world of seeds on record.
- An origin's datagrams are metered on the drill's wire, and not where the product charges them, so one that it forgets to charge still counts.
- A drill records as much of placement as promise 5 covers: in each half second, no more than in either of the two before, nor than half the cap.
- The other sites must send more than their own two thirds, and not 90%, since an origin may have no home.
- A stale playlist is a figure, and not a sixth promise, since it is right while the origin is down. Tests hold it to 0 in the simulator, and to 5% in a drill.
- The live event got a new drill, so the others keep their workloads. Its first form had cold caches, and spent the machine on 55,000 copies. On a host with timers 2.7 s late, two reloads in three were stale and six leases went unrecorded; in the simulator none was stale.
  With small warm caches, under half the homes and segments of 4 s for 2, it passed three times of three on that host.

## What was not shown

- Taking the test of reach out of `Shortlist.suits` alone failed no seed of `MixedRoutersTest`. Relays are also chosen by reach before that.
- Schedulers' rows of the directory are required to be there, but no excess was planted in them. Enrolment and receipts are not metered in a drill.
- Placement is 0.3% of that drill's cap, and the limiters leave 4% unused. So a first fault, which repeated only the datagrams that are no replies, passed, and so would an origin that made no room for placement at all.
- The audit ran on 32 cores with a load of 300 to 600. In `drill` every rule held but `complete`, since two kills hit nothing. In `routers` timers were 4 s late, neither control nor the ledger kept a leader, no receipt was acknowledged, and five rules were broken or unproven.
  `gateways` stopped when a ledger replica was not ready in 60 s. Its automatic stream was then run alone, and held. All three need a run on a calm machine.
- `sites` twice stopped in its set-up: both boxes had joined one shard of three, so preheating could not end. They now enrol in an order that parts them. In the one run after that, at a load of up to 450, every rule held but `ends_in_time`, with eight violations. The five that it printed were refusals after 7.5 to 8.6 s. That looks like [a starved box](bugs/starved_box_answers_late.md), and was not traced.
- That stream's first form demanded both rungs under the low cap, and got only the lowest: no home's share fits the top. It now raises the cap while they play.

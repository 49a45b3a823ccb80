# Weak tests

A model's reading of the history at 32fec20 listed tests and checks that were loosened, blind or fragile. The numbers are that list's.
No limit was loosened, and no seed changed. Planted faults were compiled beside the product, and never into it.
"Calm" means one run at e04b115a, at a load of 13 to 25 on 32 cores, which predates the last fixes.

| | Entry | Outcome |
|---|---|---|
| 1 | The simulator's branch for seed 258 | **Restored.** The branch is gone, and seeds 1 to 300 pass. Of 1,000 fresh ones from 2,000,000, none broke a promise and four recovered late. Three were [the top rung's](bugs/top_rung_returns_late.md), which is partly fixed, and the fourth [is fixed](bugs/cold_copies_crowd_out_viewers.md). Of 2,004 newer seeds, one recovered late; that is **open**. |
| 2 | `worlds`' marks | **Restored** to every world and 95%, and **open**: both are missed. `SearchTest.twoOrdinaryWorldsMeetTheMarks` is expected to fail. [The worst worlds now refuse less](bugs/worlds_collapse.md), but 8 of 127 still miss; [earlier attempts](bad-worlds.md) failed too. |
| 3 | `tools/homes`' halved load | **Restored:** four viewers, 15 s to warm up, and a least number of segments played. That is 15, as it was with that warm-up; 30 came with the longer one. "None failed" stays. Goodput and CPU measure only speed, and are marked in the results. Calm, both trials of a full uplink missed both, with 71 to 72% and 0.16 to 0.19 cores, so other work was not the cause. That is **open**, as [busy_box_misses_its_marks](bugs/busy_box_misses_its_marks.md). So is [household_loses_its_line](bugs/household_loses_its_line.md). |
| 4 | Bytes sent in place of goodput | **Restored:** verified goodput at the players, over the old 15 and 20 s, against the same marks. The box's own count must still meet them too, since reading ahead makes so short a window rough: one gave 111%. |
| 5 | A liar's slots | The 300 rounds are **restored**, and pass. Twelve slots are **open**: `LiarsTest.aLiarHoldsNoMoreSlots...` is expected to fail. With 12 open grants for 30 it passes, but five stories of honest viewers fail, in `CongestionTest` and `AdviceTest`. [A sweep with 12](hoarding.md#twelve-grants) recovered worse, and other ways had been ruled out. |
| 6 | Time to a lease | Confirmed, and **open**; it measures only speed. Two tests in `LeasesTest` are expected to fail: a lease in 10 ms, and no delay beside a hoarder. |
| 7 | `DemoTest` kills until it is noticed | Confirmed, but the old test was wrong too: a kill may miss the range, and a hedge may replace a dead box before any counter moves, as a story showed. **Replaced** by `HomeTest.oneBoxThatDiesInMidSegment...`: one death, surely in mid-range, replaced within 1 s. It fails with silence and hedging switched off. `BoxFaultTest` kills a real box in mid-upload. `DemoTest` is unchanged, and speaks for the browser. |
| 8 | `DrillTest` was run until it passed | Nothing to restore; see 21. |
| 9 | The audit's failures in the manual | The rules were never loosened. The freeze of 12.5 s came back at the first try, and is **fixed**: see [its entry](bugs/takeover_waits_for_old_leader.md). `ends_in_time` on starved cores is the known issue starved_box_answers_late; it held at a load of up to 150. Calm, every rule of `gateways`, `takeovers` and `upgrade` from 7b5679c held. The slowest answer took 6.7 s, and origins resent 243,210 bytes. No fix was aimed at `caches_are_kept`, so it stays among the weak spots for a busy machine. |
| 10 | Smaller loosenings | **Restored:** the late viewer's 301 ms from one source, whose box now claims a speed that gets it the whole segment; the request that plays after faint praise; and 8 packets to open, with which all 15 cases pass. **Replaced:** the spoiled revocation is at the first moment that the rule forbids. One lease row for each receipt was wrong, since 13,000 of 135,000 in a drill had bids turned away too; exactly one must now be held, as in 17. |
| 11 | Deleted tests | **Replaced:** `copiesLeaveRoom...` is back as a story, and fails if copies count as requests. The late answer had moved to `DelayTest`, where it passed with its mechanism off; a second case fails then. A `JamTest` guards the home's jam, which took over from the shard's. "Never lends to two shards" is **mistaken** now: the box alone leases, and `SlotsTest` checks its slots while it flees between two. |
| 12 | `credit_is_earned` is blind in some runs | **Replaced.** Each box's balance is held to its own count of bytes sent in every export, which was within 5 segments in that phase. The fleet may be only 4 segments short, not 1%. New spoiled copies add 33 segments at the end, where it was a gigabyte, and move 33 between boxes, which the old rule missed. The allowance for reading ahead was not raised. Calm, it held and noticed all four spoiled copies. |
| 13 | Lost honest credit passes `check` | Confirmed, and fixed for `check`, drills and the random trials: see [its entry](bugs/check_passes_lost_credit.md). The audit now judges the paid share of all leases (99.6% in one drill), and fails a receipt that is rejected or expires unpaid. The old rules missed all three new spoiled copies. |
| 14 | Any pause excuses a request that never ends | Confirmed and fixed: see [its entry](bugs/pause_excuses_hang.md). |
| 15 | A server's crash does not fail a drill | Confirmed and fixed: see [its entry](bugs/drill_passes_crashes.md). |
| 16 | No repeatable test cuts power | Confirmed. **Replaced** for the ledger's and control's log: in `PowerCutTest` three real replicas lose every byte and name that they had not synced, three times under load. It finds lost commands if the log's folder is not synced, or if Ratis answers before its flush. It passed 13 runs of 13. The simulator and drills are as they were, and no test does this to a box's or an origin's files. |
| 17 | The slot check trusts the box | The 1% is **gone**: each credited lease must have been held, unless its holder froze meanwhile, as both exceptions in a drill's 135,000 had. `CheckerTest` has records that the totals passed. The box's `spent` is **not blind**: `DishonestBoxTest` catches a box that says so and sends on. Sampling above 30,000 boxes stays, and the report states it. |
| 18 | Only the last wait was judged | **Restored** in the audit and in `tools/two-sites`: every wait of all eight cases, against 8 s. The old rule missed six of eight planted freezes. A site with neither publisher nor control cannot go on without giving a key two contents, so its 8 s run from the end of the cut. `crashes` took 11 s at a load of 100, which the old rule passed. Calm, all eight held: `crashes` took 5.2 and 5.7 s, and the others at most 3 s, but for that site's 25.7 s, which were mostly its cut. |
| 19 | The first 12 s of a squeeze; idle mechanisms | All 15 cases now also hold the whole squeeze to the limit. Its first 12 s alone miss it in 14, and are **open**: one is expected to fail. A new cure [was built and undone](bugs/sudden_squeeze_refuses_all.md); [earlier ones](backing-off.md) are on record. The starved origin's drill may refuse 95% at most, and must play 150 segments from the origin. A planted origin that sheds 999 in 1,000 fails the second. They catch little less, since a busy machine already refuses 90%. Of 16 faults planted in the signs of congestion and lateness, five passed their unit tests, and each now fails a new one. `nothingIsGivenUp...` is not blind: it fails if a jam sheds requests. |
| 20 | Not run, or skipped in silence | Confirmed. `./hearthcast test` now prints each skip with its reason, and the audit says when it leaves out `upgrade`. `promtool` is found on the `PATH`. `OriginStoreTest` checks rotten bytes even without extended attributes. `tools/shortage` excuses no player's stall any more. CI runs `tools/test_tools.py` and two worlds. The tools' own trials take hours of a quiet machine, and stay outside it, as the contributing page says. Calm, the audit's parts in 9 held, and so did `drill` and `routers` at `--shrink 8`; [`one-way` did not](#the-one-way-drill). `tools/shortage` passed twice each for Chromium's own player and hls.js at a fixed quality, and `tools/homes` is in 3. Those runs left out `payouts`, `households`, the upgrade from 3c44df0 and the other players. |
| 21 | `DrillTest` on a busy machine | Confirmed: at a load of 90 to 170 on 32 cores its first drill refused or downgraded 64%, with timers 475 ms late and all five promises kept. The other two passed. That drill starts a thread of homes for every core, yet ran beside three other JVMs of clusters; it now runs alone. It still needs a machine with no other work, and the claim that it fits two cores is gone from the manual, untested. |
| 22 | Real deadlines with no failure allowed | Not reproduced: `OperationsTest`, `BoxFaultTest`, `BehindRoutersTest` and `PilotTest` each passed once at a load of 80 to 140 on 32 cores. They are unchanged, but no longer share the machine with a drill. |
| 23 | Timed, but not tagged | Confirmed by reading; all but `DemoTest`, which was not run, passed once at a load of 40 to 90. They are tagged `real-time` now, by method where only some are timed. |
| 24 | `LostDiskTest` sleeps and asserts | Confirmed with a planted fault: without the floor on votes and with slow elections, "no leader" still held after the sleep. The test now also asks for the vote itself, and fails there under that fault. Waiting for replies on the wires was tried first, and was as blind, since handshakes and inquiries count too. A busy run also showed a race in the test's own walk over a log that was being purged; it lists the folder now. |
| 25 | No default timeout | Confirmed. Every test gets 15 minutes, with a dump of threads, and each JVM of tests 75. The named loops can be interrupted now, or run on a thread of their own. `RandomTrialTest` gets an hour, since on two cores it may need more than the default. |

The audit's [leaked export](bugs/known_export_left_running.md) is fixed too.

## The one-way drill

At e04b115a and `--shrink 8` it kept every promise, but broke `complete`: events 5 and 9 hit nothing. The first guess was that shrinking leaves too few schedulers. That is wrong:
it divides only bytes, and all nine ran. Both events aim at the ledger's leader, at 80 and 110 s, and there was none. The three replicas were started again at 66 s, and elected one at about 130 s.

The drill itself filled the machine, to 95%, and it starts replicas under `nice`, which probably explains the 64 s. Their logs are silent for most of that time, so it is not proved. The same restart took 15 s once the viewers had gone.
So that run did not try an old disk or a cut at the ledger's leader. `drill` was saturated too, at 77%.

Run again at 64bf3a0a with no other cluster on the machine, at a load of 20 to 38 on 32 cores, all eleven rules held, `complete` too, and each noticed its spoiled copies. None of 114,974 requests was refused.

# Worlds without a cheap rung collapsed

**Partly fixed. Found by** sweeps of random worlds; see [cold copies](../cold-copies.md). Figures are refused per 100,000 in the simulator. "Before" is e04b115a, where world 179 already refused nothing.

## A surge on a title with one rung: world 2683

It refused 23,307, three fifths of that on the surge's title. Tracing each refusal, and each copy of that title every 3 s, showed four faults. Each hid the others, which is why earlier tries at one of them gained nothing.

1. **Copies lost every slot to viewers.** After 20 s most still had no segment. The rule that puts a rare segment's copy first applied only to boxes without shelves. It now applies to all.
2. **About half of the copies went to 4 Mbps boxes,** which took a viewer's share of 2.5 Mbps and gave little more back. Past the first four, a warm fleet's hot copy now needs a box of three times the rate.
3. **A restarted shard ordered nothing** while its boxes came back, though the crowd was there. A crowd of 20 no longer waits for that.
4. **Half of the holders' slot time carried 4% of the bytes.** Viewers and copies crawled over the full link between regions, at the highest rank. A home now leaves that link alone for 8 s when three of other regions' boxes in a row give under half the rung's rate and under 15% of what they advertise.

None applies to a ladder whose lowest rung is cheap. The ablation was run on a draft with switches, in which 3 and 4 did. Runs that differ in a trifle differ by about 1,000.

| Changes | Refused |
|---|--:|
| 1, with a rule that was later dropped | 23,777 |
| 3 | 21,904 |
| 4 | 21,312 |
| 2 and 3 | 20,083 |
| 2, 3 and 4 | 19,947 |
| 1, 2 and 3, with that rule | 16,231 |
| All four | 9,397 |
| **All four, once [one slow box is no full link](one_slow_far_box_shuts_region.md)** | **12,120** |

Dropped, for no clear gain: keeping an empty copy from being ranked as unused (that rule: 10,148); putting a crowd's copies first however many hold the segment (11,983); and sending more copies first from the origin when many viewers come to it (8,426).

What is left is mostly there before the surge, when this world refuses about 5,000: runs that one or two slow boxes hold, under a full cap.

## A cold fleet of slow boxes: world 70252

It refused 71,550. Its boxes need 25 s to pass on one segment, so viewers got almost nothing from them, and the cap is about what viewers need. Copies took half of it, over 4 GB for a catalogue of 1.1 GB: the origin forgot each
segment after a minute, and sent it as a first copy again. It now remembers for ten minutes, or for one if it counts over 65,536 segments. With [the fix for lone viewers' copies](cold_copies_crowd_out_viewers.md) that gives 40,073, and with a memory of one minute 65,860.

**Still open.** A viewer would need four boxes at once for each segment, and copies cannot make those in time.

## The sweeps

These are of all the changes together, with those for [dead](dead_origin_refused_late.md) and [stalled](hiccup_turns_to_refilling_origin.md) origins and the first rule of a try at [the sudden squeeze](sudden_squeeze_refuses_all.md), which was later undone. They were not repeated without it. Every run kept the five promises.

| | Before | Now |
|---|--:|--:|
| Worlds 500001 to 500150 at 300 boxes, of which 127 run: the mean refused | 256 | 194 |
| Those that refuse over 20 | 10 | 8 |
| Their mean downgraded | 27,697 | 27,493 |
| `rural`: refused / downgraded | 0.8 / 7,283 | 0 / 7,637 |
| `opening-night` | 0 / 1,244 | 0 / 1,444 |
| `homes-outage` | 0 / 1,844 | 0 / 1,901 |
| `perfect-storm` | 10.5 / 2,015 | The same |
| The other eight in `scenarios` | The same | |
| World 2392 | 0 | 0 |
| World 70198 | 2,666 | 2,613 |
| World 2040 | 49 | **341** |

World 2040's loss is open. It refuses 12 without the surge's change 2, 207 without change 1, and 268 with the origin's old memory, so change 2 is the likely cause: no 2 Mbps box can meet it.

Five of the 127 refuse less, and four more: 500036 (2,230 to 3,236, under a bound of 5,324), 500117 (8,947 to 9,163, under 9,880), 500059 (1,276 to 1,351) and 500013 (1,569 to 1,573).
Five of the 127 had been run with drafts, so they are not wholly fresh. The reference scenarios, which are far larger, were not run.

At 5ca0fb0b, which also has the fixes to recovery, worlds 600001 to 600070 were wholly fresh. In the 61 that ran, the mean refused fell from 305 to 223, and the mean downgraded rose by about 1%. Five refuse less, and three
more, by at most 59. `village`, `town-blackout`, `homes-outage` and `opening-night` still refuse nothing there.

**Tests.** `SearchTest.aSurgeOnATitleWithOneRungDoesNotCollapse`, whose world is 2683, and `OriginTest.aSegmentThatIsSlowToSpreadDoesNotBecomeAFirstCopyEveryMinute`.
Both were written after the fixes. The second was then seen to fail without them, and the first has its limit between the world's two figures.
The first was later seen to fail its limit of 15,000 with the surge's four changes taken out (22,935), and with each alone taken out (20,766, 18,961, 19,545 and 16,564, in their order).
`SearchTest.twoOrdinaryWorldsMeetTheMarks` is still expected to fail. Its world 9 loses 60% of its boxes, and with them every holder of some runs, under a cap of 16 viewers' worth.

**A try for world 9 that failed.** Shards order no copies while they wait for lost boxes. It refuses 2,041 so, and 2,163 if they copy runs at once, or both runs and shelves.

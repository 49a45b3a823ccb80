# The top rung returns late after faults

**Found by** sweeps of random fault schedules in the simulator: seeds 910533 and 910719 of a thousand at 32fec20, and three of another thousand since.

**How it showed.** 40 s after the last fault had healed, viewers still got lower rungs. No promise of the five was broken.

## Causes

A sweep at e04b115a, of 570 seeds and the 532 warm ones with HLS players among 1,300 more, found four. Each late downgrade was traced to the rule that advised it, and each cluster but 922228 was also run without its faults.

| Seeds | Cause | Fix |
|---|---|---|
| 910719 | The price wound up. One fetch met dozens of boxes that had just restarted, which drove the share of busy tries far past the 0.45 at which a blind player drops. On the lowest rung it makes one try a segment, so that took 24 s to lapse. It then climbed a rung a segment, and these were 6 s long. | The share stops at 0.6. The climb is a rung a segment or every 4 s, whichever is quicker. |
| 921356, 922228 | No fault at all. A fetch with time in hand stays with a slow box for up to 4 s, but `Steering` took over 3.5 s for a shortage. It cut its rate to a third, and the next title began with two low segments. | A slow fetch that met no full box, and ended with time to spare, counts only if the next is slow too. |
| 921840 | A home's first list of boxes was thin, during a fault, and the next was good. Had that one come over 30 s later it would have counted as plenty; coming sooner, it did not until a third, a minute on. | A thin list lapses after 30 s if the latest was good. |
| 1138 of `ChangingTitlesTest`, once the other changes had dealt the dice anew | Only a pool's first list was judged. A home that stayed in one run took boxes for scarce for good, though that pool had since filled. | Four more holders from its region's shelves count as a good list. Copies do not, or a cold fleet would look plentiful. Eleven cold or refusing worlds, with 70198, are unchanged by it. |
| 910533, 921860 | **Open,** and no matter of recovery: both are as bad without faults. See below. | |

**Tests.** `RecoveryTest`, written first and seen to fail.

## What each change gains by itself

Refused in the whole run, and downgraded from 40 s after the last fault, before and after. Differences of under 100 refusals are noise: any change deals the dice anew.

| Change | Seeds | Refused | Downgraded late | Verdict |
|---|---|---|---|---|
| The climb by time | 93, blind, 6 s segments | 5,772; 5,717 | 25; 29 | Kept: 910719 falls from 16 to 3. Alone it still took over 40 s after a second of full boxes. |
| That, and the price's ceiling | 160, blind | 18,856; 18,784 | 39; 30 | Kept: 910719 has 1 |
| A patient fetch is no trouble, but still cuts the rate | 238, warm HLS | 25,171; 25,155 | 77; 63 | Not enough for 922228 |
| A patient fetch is neither | The same | 25,171; 25,162 | 77; 60 | Kept |
| A thin list lapses after a good one | The same | 25,171; 25,181 | 77; 66 | Kept |
| The price lapses when it is read, not at the next try | 910719 | 1; 10 | 16; 12 | Dropped |

Each row also had [two changes to fills](unfit_fill_is_ordered_for_ever.md). With all that were kept, the 54 fresh worlds that fit of 95000 to 95059 (300 boxes) refused 19 for 23, and the 24 with
blind players of 95060 to 95259 refused 173 for 182. Before the thin lists' change, eight small scenarios refused nothing, as before, and downgraded the same but for `homes-outage`, with 366 for 355:
`homes-match`, `homes-evening`, `homes-smoke`, `town-blackout`, `town-final`, `opening-night` and `village` were the others. The large reference scenarios were not run.

## After the fixes

2,004 new seeds were run on the merged cores, before the fix for 1138: nearly all of 930000 to 931033 and of 934000 to 934973. There was no time for 10,000. None broke a promise, and the top rung returned in all.
In one, 930772, service did not: 3 of 36 requests were refused late. Its caches are cold and its only rung is 4 Mbps; the refused viewers had few holders or none, and the origin was full.
At e04b115a it refused more in all (335 for 291), but only one late. That is [the collapse of such worlds](worlds_collapse.md), and is open.

## Still open: caches that cannot hold one run

Those two clusters have one title, and every cache is smaller than its 16 segments on all rungs: 74 MB against 84 in 910533. A shelf holds an upper rung only with all below it, and shelves leave no room
for a run copy of the top and the lowest alone. So no box ever has the top rung, and the cap is too small to stand in. Run copies would have to displace shelves, which is [tried below](#a-try-for-caches-that-cannot-hold-one-run).
The trace did show [an order that was repeated for ever](unfit_fill_is_ordered_for_ever.md).

**Test.** `tools/known-issues/cases/top_rung_returns_late.py`, which is expected to fail. Of its first two seeds, 910719 now passes.

## Seen, and left

- One box that stalls twice within 2 s counts as two that fell silent together, and the home starts titles low for 30 s.
- A box that has restarted ignores tickets under its old grants. A home may first try two such boxes 30 s after the fault, and is then wary for 30 s more.

Neither made a seed late in these sweeps.

## A try for caches that cannot hold one run

Downgraded from 40 s after the last fault. The marks are 5 and 6.

| Change, each on top of the last | 910533, of 64 | 921860, of 95 |
|---|--:|--:|
| None | 45 | 61 |
| A box that cannot shelve all rungs takes only the lowest, and a copy does not count what is shelved | 24 | 61 |
| Such a box keeps no half of its cache for lowest rungs, as a cold fleet's do | 22 | 29 |
| A crowd's copy does not leave the run's earlier segments until the origin is idle | 22 | 32 |

Copies of the top rung are then ordered, but few and slowly: with the first change, 910533 copied 49 segments in the whole run. Ranking them with promises at the origin gave 25.
None was kept, since they do not reach the mark, and take the middle rungs from players that cannot read ahead. A shelf would have to hold the lowest and the top alone, but a grant can only say how many rungs from the lowest a box has.

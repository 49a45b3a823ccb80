# Joiners of a live crowd

**Problem.** Large finals missed their marks of downgrades, and announcing one gained little.

**Decision.** **The changes below were reverted,** and are at 63bc2380. With them `PlacementBenchTest` failed, for a cause that was not traced, and one seed of `crowd-dense` refuses 14 where it refused none. One seed of `crowd-close` refused 624 without them.

Figures are simulated, as refused / downgraded per 100,000, from one run each. **fh** and **fa** are `final-huge` and its announced twin at a twelfth of their size.

## Where the downgrades were

In fh, none was on demand, and 94% of 1,951 were a joiner's first two segments. A viewer of parts starts at the edge, and its pool opens a second early, which is why `final-low-latency` has so few.

| Cause | Change |
|---|---|
| A draw favours relays with room. Those are new, and lack the segment that a joiner starts at. | Joiners get relays that are 6 s old and have room. Relays are enlisted 14 s ahead: 6 to catch up, and 8 for the joiner's buffer. They stand by for two thirds of an announced audience. |
| The first rung is chosen 70 ms after the pool opens. A joiner that the anchor sent to its own shard has heard punches by then, but no news. | A grant vouches for the relay's stripe. |
| With no viewers on demand, a shard knows no lines, so all start low: 6,900 of `crowd-close`'s downgrades. | A joiner reports its line once. Alone, that took half of `crowd-close`, for 64 s, from 21,614 to 11,712. It gains nothing where some lines are thin. |
| After one segment was lacking, a viewer promises only what relays have. Each segment that it gives up for that reason renews the caution. | In a calm throng, only an overdue segment renews it. |
| At an origin, a second shard's roots rank below their own viewers' last tries. This is the likely cause of the 624 refusals below, which were all of one segment. | A throng's first root in each shard goes ahead. |

**Bound.** Unannounced, nothing but roots can serve a start for about 8 s. That is over a quarter of the joiners, at a segment and a half each, or about 800 in `final-huge`.

## Figures

| | Before | After | Without the two boldest rules |
|---|--:|--:|--:|
| fh for 72 s, seed 11 | 0 / 5,840 | 0 / 4,319 | |
| fa for 72 s, seed 11, one step earlier | 1,449 requests downgraded, on seed 1 in 120 s | 293 requests | |
| `half-region` at a sixty-fourth, seed 11 | 0 / 1,359 | 0 / 696 | |
| `crowd-close`, seed 1, which was tuned on | **624** / 31,490 | 0 / 16,153 | 0 / 20,286 |
| `crowd-close`, seed 12, one step earlier | | 0 / 9,999 | |
| `crowd-dense`, seed 77 | 0 / 30,157 | **31** / 27,452 | **14** / 27,114 |

The two rules put three roots of a shard ahead of last tries, and kept a try whose first relays were full while the segment still spread. The second alone took 11,712 to 9,501. Neither ships. Other changes were not measured apart.
`ShardWorkTest`'s worst tick rose past its limit, for a reason that was not traced. Counting 512 of a crowd's copies, not 1,024, brought it back, and no figure above includes that.

`crowd-dense` refuses viewers who were promised the top rung and then lost all relays of a stripe, in the outage or as grants ran out, while their shard was too busy to name more. Promising nothing on a grant with under 8 s left did not cure it.

## What failed

- Sending joiners to any relay that has caught up. At first those are the roots, and fh refused 3, or 18 with more supply.
- Catching up at the viewers' rank changed nothing.
- A supply of 1.9 for 1.5 downgraded a tenth less, for a fifth to a third more copies.

**Left open.** A shard starts with no relays when the anchor first sends viewers to it, which costs a second wave of joiners.

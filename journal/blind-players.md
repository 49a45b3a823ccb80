# Players that cannot read ahead, and other needless refusals

Figures are simulated, per 100,000. Worlds from 910000 were tuned on, and those from 930000 set aside. They have up to 200 or 250 boxes, so one refusal is 20 to 100 there.

## Who refuses

Of 432 worlds, 39 refused over 20 above [the bound](bad-worlds.md#the-bound), and 9 over 1,000. Six of the nine had blind `hls` players in a storm, and three were cold.

A blind player's rung is promised one segment before it is asked for. Sorting its refusals by when the promise was made:

| World | Storm | Before it began | In its first segment | Later |
|---|---|--:|--:|--:|
| 910195 | Uplinks fall to a quarter at once | 68 | 44 | 0 |
| 910184 | To a tenth | 23 | 27 | 1 |
| 910060 | To half, and then 60% of the boxes go at once | 45 | 55 | 4 |
| 910113 | 90% go over 30 s | 0 | 2 | 234 |
| 910305 | The same | 0 | 0 | 22 |

**Roofline.** In a sudden storm a home has one segment under way and one promised, and it makes a third promise before the first has failed. The bound charges one. So the first three worlds cannot come within 1,000 of it,
short of always playing a lower rung. In the last two there was warning, and nobody looked: a blind home's boxes are idle between its requests, so it counted as holders those that had gone.

## Steps

Nine quick worlds with such players and a storm. "Before" has the changes of the last two sections.

| | Mean above the bound | Over 1,000 | Mean downgraded |
|---|--:|--:|--:|
| Before | 2,747 | 6 | 59,812 |
| Alone: if over a fifth of its boxes have just gone, it expects as much twice more | 2,647 | 6 | 60,545 |
| Alone: it greets its boxes a second before its next request | 2,746 | 5 | 60,354 |
| **Both** | 1,709 | 4 | 59,227 |
| Three times more, from a tenth | 1,683 | 4 | 59,627 |

World 910113 went from 7,762 above the bound to below it, and from 49,643 downgraded to 33,413. World 910305 went from 2,177 to 64, for 10,000 more downgraded. Sudden storms did not change.
Greeting gained nothing for players that take any rung, so they do not.

## A ceiling that fell for the wrong reason

Random seed 1000000110 never got its top rung back. Its schedulers were away, promises failed for want of any holder, and `RungCeiling` took that for an overloaded fleet. A blind player then needs two segments a rung.
A ceiling that fell only so now returns with the first fetch that finds room and three holders. The nine worlds refuse the same with and without that.

Word that shelves are bare also stood until a home's next ask. In a home that has known them full it now lapses after 30 s.

## `double-storm`

At a twelfth it refused 15, all within 6 s of the last boxes' going. Two in three had made two or three bids in 3.4 s, at boxes that were dead, and none at an origin. They were in a [jam](backing-off.md).
All boxes had been doubted, and the ask that followed was answered 7 ms late. For that moment the home had heard from nobody, which casts suspicion on its way for 4 s, and the next silent box confirmed it.
A reply that is late by less than any queue now clears the suspicion. A shortened run went from 33 refused to 6, on the same two seeds. `OverloadTest` passes as before.

## A dear rung in a cold fleet

In world 910157, with one rung and two regions, viewers took three quarters of the cap. Only a segment's first copy of all ranked above them, and the other region's copies seldom found it.

| Shortened, and without their faults | 910157 | 910386 | 910388, whose regions are cut off |
|---|--:|--:|--:|
| Before | 50,789 | 37,197 | 8,689 |
| **Each region's first copy ranks as a crowd's** | 34,181 | 29,924 | 8,689 |
| Each shard's (not committed) | 37,164 | | |
| Instead, copies that have not spread may take 30% of the bytes, not 10 (not committed) | 43,567 | | |

Of five other cold worlds, four did not change, and one went from 77 to 232. My guess for the rest is that a copy cannot find out which of thirty others has a rare segment.

## Where it ended

These have the other changes of the same day too. Scenarios are means of seeds 9301 to 9303.

| 173 new worlds | Before | Now | Mark |
|---|--:|--:|--:|
| Within 20 of the bound | 165 | **164** | 98% |
| Over 1,000 above it | 1 | **1** | 0 |
| Mean above it; without world 930182 | 16; 16 | 115; 11 | |
| Mean downgraded | 24,372 | 24,284 | |
| Median start in ms; clean viewings; switches a minute | 1,116; 0.996; 1.03 | 1,101; 0.995; 1.05 | |

**So worlds at large gained nothing.** The two worst, both of blind players, went from 1,224 and 986 to 0 and 620. World 930196 went from 320 to 880, and is not traced. Others came or went by a few refusals.

| | Before, on other seeds | Now | Mark | First segment, p50 and p99 in ms | Clean viewings | Switches a minute |
|---|--:|--:|--:|--:|--:|--:|
| `double-storm`, at a twelfth | 15 / 9,369 | 0.6 / **8,820** | 2 / 8,500 | 655; 2,881 | 1 | 1.0 |
| `load-70-blind` | 0 / 1,030 | 0 / 899 | 1 / 1,000 | 1,021; 2,639 | 1 | 0.13 |
| `homes-outage` | 0 / 610, on these | 0 / **611** | 0 / 250 | 705; 1,947 | 1 | 0.10 |
| `homes-evening` | 0 / 79 | 0 / **68** | 0 / 15 | 721; 1,940 | 1 | 0.01 |
| `town-blackout` | 0 / 3,937 | 0 / **3,940** | 0 / 3,500 | 573; 2,021 | 1 | 0.80 |

Nothing was tried for the last three, or for the downgrades of the first. The three's rooflines are in [forecast.md](forecast.md#what-is-left) and [ranking.md](ranking.md#where-it-ended).

## What is left

- **World 930182** went from 0 to 17,898, and on three other seeds refuses 0, 59 and 118 both before and after. Its caches are empty, and its shards stayed behind for minutes, answering three asks in four with no box.
  It tipped with the changes for [a mass start](mass-start.md) or those beside them, but not by the wait for shards that are behind. It was [traced and mended later](knocks.md).
- **Jams that are none.** In world 930064, boxes that thaw answer a greeting after 5 s. That passes for a queue unless a later bid has overtaken it, and a home in a jam neither hedges nor asks an origin.
  World 930105's refusals look alike. A last try at an origin in a jam might end both, and was not tried. Since then [one late box starts no jam](late-boxes.md).
- **The bound** does not charge the second that an origin needs to start. World 910372's 342 fall in that second.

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

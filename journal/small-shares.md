# Small shares of the cap, and what worlds still refuse

## A home kept to one origin

**Problem.** In a drill with six origins of 13 Mbps, 864 of 6,092 requests were refused at 37% of the cap. Shards send a home to the same origin each time, so homes that met at one stayed there.

The simulator has one origin, so these are from `SmallSharesTest`'s stage: homes of 4 Mbps and no boxes. Figures are requests refused.

| Design | 4 homes, 6 shares of 5.2 Mbps, of 480 | 1 home, shares of 2.4, of 30 | 3 homes, 2 origins lost, of 90 | 48 homes, 12 shares, of 1,440 | Their bids |
|---|--:|--:|--:|--:|--:|
| One origin a home | 87 | 30 | 11 | 1,310 | 18,227 |
| Turn when turned away; split at the usual horizon, to an origin not lately full (not committed) | 14 | 11 | 2 | 1,307 | 19,429 |
| **Chosen:** split only what needs 90% of the time left, to any origin that is not sending it | 0 | 0 | 0 | 1,279 | 23,717 |
| The same among six origins, not four | 0 | 0 | 0 | 1,264 | 23,538 |

A pass is good at every origin, so a home could turn without asking. It asks a shard all the same, since only shards know which origins are dead.

When all are full, bids grow by 30%. That overload also refuses 89% where 68% would do, much as before; it is not traced.

## Worlds

At f79a8da4 with 300 boxes, one seed each, in refused per 100,000. Of 32 cold worlds from seeds 1 to 899 with no channel, whose lowest rung fits two to nine times, five refuse over 1,000.

| Kind | Worlds | What was seen |
|---|---|---|
| A region never gets its first copy | 5237 (1,794) | After two minutes a segment had 20 holders abroad, behind a slow link. The region's own copy ranked below its viewers at the origin. |
| Other cold fleets, mostly with a dear lowest rung | 617 (58,488), 729 (28,653), 154 (16,875), 5168 (12,888), 228 (5,225), 164 (2,335) | Boxes copy 1.3 to 4.3 bytes for each one played, while boxes and the origin turn viewers away. The cause is not established. |
| An upper rung of a film, promised to an HLS player | 97, 5222, 5232, 5234, 5284 | Often at a title's start, before the pool is known. Its holders were then out of reach or full, and so was the origin. |
| Half the boxes freeze, on a narrow line with 2 s to spare | 5243, 5276 | Waiting out one or two silent boxes leaves the line too little time. |
| Small live crowds | 5107, 5118, 5171, 5283 | Relays lack the segment or a stripe, and the origin is full. |

The guess that only boxes slower than the lowest rung fail when cold was wrong: in world 729 they are four times as fast.

## A region's first copy

582d7e1c ranks it above viewers, if it is of a lowest rung and awaited.

| World | Before | After |
|---|--:|--:|
| 5237, three seeds | 1,794, 476, 0 | 0, 0, 0 |
| 617 | 58,488 | 56,176 |
| 5168, four seeds | 12,888, 30,671, 24,014, 23,157 | 23,015, 28,009, 35,499, 23,272 |

World 5168 is a fifth worse on the mean. Four seeds cannot tell that from chance, and it is not traced. Refusals did not change in worlds 154, 155, 164, 336, 459 and 729, and were 0 in `opening-night`, `dear-rung` and `caches-2x`, on one seed each.
Also having the copy prefer the origin to boxes abroad added nothing in world 5237, and was not committed.

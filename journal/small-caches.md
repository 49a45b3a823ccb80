# Small caches: rationing cells

Figures are refused / downgraded per 100,000, in the simulator, on seed 1 unless more are named. In `caches-4x` and `caches-2x` one request is 9.5.

## Problem

`caches-4x` gave 0 / 5,651 and `caches-2x` 368 / 30,000. Shelves took whole ladders, on boxes drawn at random, and a full box made room by dropping a shelf at random. With few copies that fails three ways:

- Middle rungs took 41% of the room, and were hardly played.
- Homes behind a symmetric router without IPv6 reach a quarter of the boxes. With four copies, a third of the runs had no holder among those.
- Boxes chased each other's gaps. Fills were 62% of the bytes played.

## Options

| Option | Verdict |
|---|---|
| Fixed shares: 15% for the lowest rung, the rest for the top | Not built. Wrong for a dear lowest rung, for narrow lines and for slow boxes, and each would need its own rule. |
| A price for room, raised and lowered by each box | Not built. Nothing bounds its exchanges. |
| Relaying packets through a third box | Not built. It needs a new kind of lease and receipt, and a run copy does the same with none. |
| One measure of what a copy is worth, and exchanges that only ever raise the sum | **Chosen:** `CopyWorth` and `Rationer`. |

Shards with room for 12 copies keep the old placement. There chance does well enough, and whole shelves keep the index under 1 KiB a box.

## What each step gained

| Step | `caches-4x` | `caches-2x` |
|---|--:|--:|
| Before (five seeds) | 0 / 5,651 | 368 / 30,000 |
| Rationing, with first guesses for its constants | 0 / 484 | 0 / 8,348 |
| That, and a refusal counts as 2 downgrades, not 10 | 0 / 532 | 0 / 6,619 |
| That, and a steeper curve and exchanges at 1.4 times, not 2 | 0 / 361 | 0 / 6,458 |
| That, and go-betweens | 0 / 275 | 0 / 4,122 |
| All three with a refusal at 4, and a lone viewer gets copies of the lowest rung below 2 holders, not 4 | 0 / 114 | 0 / 1,956 |
| The same below 3 holders, and go-betweens below 2.5 times the rate, not 1.5 | 0 / 104 | 0 / 3,371 |
| As first landed (77bd14bb, five seeds) | 0 / 173 | 0 / 2,103 |
| With prediction and the changes for worlds below (1002aa1c, seeds 6 to 10, not tuned on) | 0 / 173 | 0 / 2,146 |

Single seeds of `caches-4x` range from 95 to 266. A drill of it with 200 boxes, at `--shrink 16` on a saturated machine, gave 0 / 262, and the simulator 0 / 190 on the same seed.

The first guess kept five copies of the lowest rung on each shard at 2x, and 1.2 of the top. It forgot that a viewer has two shards, so that the chance of going without falls twice as fast as one shard sees.

At first only copies that spared a whole downgrade were made under load. That left a title published in the evening with one copy of its lowest rung and none of its top. At 0.05, shards also repaired every gap that a box left for a few minutes:
copies went from 4% to 19% of the bytes played at 4x, and one seed of 2x from 1,130 to 1,719. The table has 0.12. It is now 0.4, where seeds 6 to 10 of 4x gave 148 for 173, with half the copies.
At any of these a new title would get its second copy of the top rung only in a quiet hour, so new titles are exempt for an hour.

Those who might have lost by having no middle rungs did not:

| | Before | kbps | After | kbps |
|---|--:|--:|--:|--:|
| 4x, no reading ahead | 0 / 38,557 | 2,661 | 0 / 13,628 | 3,510 |
| 2x, no reading ahead | 522 / 85,347 | 927 | 0 / 52,004 | 2,131 |
| 4x, a third of the lines too narrow for the top | 0 / 34,824 | 3,031 | 0 / 31,282 | 3,179 |
| 2x, the same | 1,425 / 57,426 | 2,019 | 0 / 36,876 | 2,888 |

A player that cannot read ahead still wants three holders, so it still needs large caches.

## Is the warm start honest?

`RationedStart` runs the shard's own `Rationer` until it settles, with copies that take no time and every box online. Started from 0.4.0's caches and not from empty ones, it gave 161 and 199 at 4x (133 and 133 from empty),
and 1,918 and 1,254 at 2x (2,840 and 1,130). On the way it rewrote 0.8 to 1.0 of each cache. `RationingTest` makes that journey through the real shard and boxes: the origin sends nothing, and no title is ever without its top or lowest rung.

Six real boxes, filled by 0.4.0 with eight titles and then upgraded, went from 1,119 top segments to 1,584 and from 1,312 middle ones to 192 in about four minutes. In every sample they had all top and lowest segments, and the origin sent 114 KB.

It is slow. While anyone watches, 2% of the boxes exchange at once, and only below a tenth of the slots in use. By arithmetic, an 8 GB box at 10 Mbps then needs about 90 quiet hours. The rivals and `no-prediction` start from the same caches,
so they now get this placement for nothing.

## Prediction pays here

Switching it off had never changed a result, since every run had holders to spare. Two places have none.

**Who holds the few copies.** A shard tells its boxes its busiest hour, and each says on what share of its days it was away then. A holder counts for that much less. On `caches-2x`, with boxes going off over two minutes, three seeds:

| Boxes that go | Without | With |
|---|--:|--:|
| 25%, nine in ten by habit | 5,651, 3,001, 3,523 | 3,466, 2,099, 2,991 |
| 8%, six in ten by habit, as in `nine-pm` | 3,580, 1,928, 1,918 | 2,773, 1,842, 1,861 |

That is 30% and 13% fewer downgrades, and nothing was refused either way. These runs read the share from the boxes' drawn pasts. The product takes it from the box's own history, and was not measured again by itself.
A box sends one number and not its routine, which would tell when a household sleeps. A restarted shard takes the present hour for the busiest until it has seen a busier one.

**Who becomes a root.** Roots were already chosen by their chance of staying. Since relays subscribe, a stripe hangs on two of them. With 250 live viewers and the same quarter of 500 boxes going off, three seeds gave 0 / 37, 0 / 0 and 0 / 0,
and with `no-prediction` 74 / 11,642, 0 / 0 and 0 / 346. It is insurance against losing both roots, and one seed in three is too few to price it.

## Worlds

With holders no longer lacking, nearly all refusals that were left in warm worlds were an upper live rung, promised to an HLS player.

| Cause | Change | Result |
|---|---|---|
| A home promised a segment that its relays did not have yet, because they had the one before. Where half of all pairs cannot connect, some stripe is often missing. | Not for 30 s after such a miss | World 5171 from 183 refused to 31, and 5152 from 53 to 0 |
| Joiners that cannot read ahead climbed together onto relays that were full. Their part of the relays had only to be 0.15 of the rung. | 1.5, as for a film | World 5216 from 113 to 47, 0 and 7 on three seeds; 0.4.0 had 20 |
| Two slow boxes passed for a full line, which was tested again only every 30 segments | Every 6 while below the top rung | World 5092 from 2,667 downgraded to 205 |
| A title started low unless the last run had four holders of the top rung | Three | World 5119 from 907 to 706; `caches-4x`, seed 3, from 218 to 152 |

The first, third and fourth were switched on together, and are told apart only by counting each downgrade's cause.

| Failed | Result |
|---|---|
| Weighing the busy share before a blind promise, and not only after | 5216 from 113 to 93. On the lowest rung bids seldom fail, so the share says nothing until it is too late. |
| Opening a pool with the playlist for a surge on a film, as the harness does for live | Three worlds from 1,509, 527 and 1,435 downgraded to 1,132, 392 and 2,242 |

Over seeds 5101 to 5220 with 300 boxes, 101 worlds, several of which were tuned on:

| | Before | After | Mark |
|---|--:|--:|--:|
| Within 20 of the bound | 93 | 97 | 99 |
| Over 1,000 | 1 | 1 | 0 |
| At most 500 downgraded, of the 40 with twice the supply | 28 | 30 | 32 |

None refused more. Three of the four that are over the bound refuse one or two requests. The other, 5168, refuses 10,242: a cold fleet with one rung of 8 Mbps, where half of all pairs cannot connect. It is not traced.
Of earlier seeds, some downgrade more. World 5080 went from 1,143 to 2,169, probably since its dear lowest rung now takes room from the top, and 5002 from 309 to 1,984, nearly all of it live and not traced.
Most downgrades that are left are small live crowds whose relays lack a stripe of the top rung, and players that cannot read ahead.

## All together, on seeds that nobody had used

With slivers, hands and parts merged (969047b6), on seeds from 901. Each run kept the five promises, and none refused a request.

| Scenario | Downgraded per 100,000 |
|---|---|
| `caches-4x` | 85, 66, 142, 123, 218 |
| `caches-2x` | 2,080, 1,861, 2,536, 3,124, 2,251 |
| `dear-rung` | It has one rung; five seeds |
| `premiere` | 12,657 |
| `crowd-medium`; `crowd-close` | 10,363; 19,358, which had 15,697 before on another seed |
| `load-80` | 25, 46 |
| `load-90` | 3,897 |
| `load-70-blind` | 1,671, 2,290; five seeds had a mean of 1,645 before |

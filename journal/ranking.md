# Ranking: how many viewers a byte serves, and how soon

Figures are simulated, as refused / downgraded per 100,000. Most steps had one seed, and runs are chaotic, so only large differences count. Worlds have up to 300 boxes.
Those from 810000 to 811899 were tuned on. Steps were tried behind switches, and the losers were not committed.

## The problem

An origin had four rankings of copies: for parts, for channels, for throngs, and for the rest. Adding up its bytes by rank showed that each had a hole.

| Where | What took the cap | What went without |
|---|---|---|
| `homes-evening` | Seeds of new titles that nobody awaited, ranked as a lowest rung | Those titles' viewers |
| A channel with one rung | Viewers, and second and third copies, which after 0.7 s ranked as the first | Other roots, which had no other source, and so their whole trees |
| `six-matches` | 295 MB of the lowest rung, 13 times one copy, since every root's ranked as a rescue. 130 MB went to relays of whole segments, which nobody played. | The first copy of the top rung |
| World 811421: cold, one rung, 9 Mbps | Refusals. 200 viewers made 4,000 bids a second, and 230 bytes for each were 90% of the cap. | Everybody, for good |

## The rule

`Merit` is one table, of who has no other way to the bytes (nobody, a few, a crowd, everyone) against how soon they are needed. `Precedence` only finds those two.
A spare copy serves nobody, which holds only if it can be had elsewhere. So a root that origins turn away now pulls from other roots, of any shard.

Boxes keep their six ranks. They count no copies, and a relay there always has a spare parent, so only how soon is left, which they already go by. The test of a live viewer's last try is shared.

## One rung and a channel

The eight worlds of 18 with such a channel that refused too much and were quick to run. Each step includes those above it.

| Step | Mean refused | Over 1,000 |
|---|--:|--:|
| Before | 2,045 | 5 |
| Spare copies go behind viewers, and roots pull from roots | 974 | 1 |
| A root catches up at full rank (not kept) | 966 | 2 |
| So does any relay of a dear rung (not kept) | 1,251 | 3 |
| Relays begin with the channel, as those of a ladder did | 288 | 1 |
| No copy counts as first again, and shards of 8 boxes stripe (neither kept) | 115 | 0 |
| Without catching up; a copy counts as first again after half a segment, within a tenth of the bytes | 141 | 0 |
| Never first again, and four other roots, not two (not kept) | 154 | 0 |

The last three also had stripes from 8 boxes. Those failed three tests of small shards, so the limit stays at 16. Counting a copy as first again gains nothing here, and is kept against a first root that passes nothing on.

**Bids.** A viewer's rest is now an eighth of the time for which origins have refused that rank, up to 1 s. World 811421 went from 100,000 refused to 38. That run also had copies rest longer,
with which world 811625, cold and with slow boxes, went from 15,990 to 25,145. So copies rest as before.

## Many matches in parts

**Roofline.** One copy of the top and lowest rungs is 4.4 Mbps a channel. Four roots, each with the lowest rung whole, take 5.6. Six channels then need 53% of the cap, if each stays on one shard.
They had two roots a stripe, and the larger three were on both shards: 160%. A part's burst is 350 KB a channel, so six take 260 ms of the origin however they are ranked.

**four** has four such channels and 89 viewers on one shard of 260 boxes. With five times its cap it gave 0 / 628, so the origin came first.

| Step | four, by seed |
|---|---|
| The rule alone; with roots that pull from roots | 48 / 37,711; 290 / 48,141 |
| No relays of whole segments on a guess, and `lines` below | 869 / 21,632 |
| One root a stripe once roots have their share of the cap | 0 / 5,311 |
| That, and spare roots are dismissed past 60% (not kept) | 0 / 2,897 |
| Spare roots come and go by the origins' measured load (not kept) | 0 / 3,090, and on seed 2 4,040 / 27,321 |
| They stay, and pull from the first (not kept) | Seeds 2 and 3: 2,068 / 28,860 and 48 / 46,261 |
| One root, kept from viewers and from deeper relays; channels share the boxes | 61 / 24,877 and 0 / 40,160 |
| **Relays of parts never cut each other off** | 0 / 13,542 and 0 / 14,330 |
| **The first two levels are chosen by speed** | 0 / 10,172 and 0 / 738 |
| Nor do they cut viewers off (not kept) | 0 / 14,216 and 0 / 1,784 |

**Wrong guesses.** That the order at the origin was all of it. Counting leases for each box showed 40% of a feeder's cut off, the top rung by the lowest, and roots on boxes with one slot, chosen for their open routers.
That dismissing a spare root is harmless: it leaves six children on one. With whole segments it took three worlds from 2,624, 7,854 and 177 downgraded to 12,817, 20,684 and 7,098.
That spreading would relieve the anchor: a shortened `six-matches` gave 1,206 / 58,886 with it and fewer relays, and 145 / 28,720 without. Before channels shared the boxes, one shard had 600 relays on 388, and it gave 121 / 73,523.
Choosing by speed gained nothing with whole segments: 20,643 for 19,414 in a third of `crowd-close`.

A root that is kept from viewers would take itself for deserted, so a child's pull now counts as watching.

## Joiners

A home reported the most that its line had carried, which may be only what one slow box sent. One such report started a shard's joiners low. A low reading is now left out unless the line was full.
That needs no new field, and works with shards of 0.6.0. A start on the top rung takes longer: the median of `caches-2x` went from 0.35 to 0.68 s on seed 1.

A spreading channel's anchor also sent half of its joiners to itself. Ending that took a shortened `homes-match` from 9,723 to 7,125.
Nearly all that is left there is a race: a joiner's first two rungs are promised 73 ms after its pool opens, and two in five have not yet heard what their relays hold.

## Two tests that failed once everything was merged

| Cause | Change |
|---|---|
| A spare root whose viewers all took from the first had no guests, and so ranked as idle | It ranks with the channel's audience |
| Stripes take turns at a small origin, and the last root's rests had doubled by its turn | They double after ten tries for a 4 s segment, not three |
| A viewer's only relay of a stripe ran out of leases during a pause of 16 s in its search | Worn grants are renewed at once, as for parts |

## Where it ended

Seeds from 9001 and worlds from 820000 were not tuned on, but the first three of each scenario informed two last changes. A box that leads a tree of parts gets no other stripe, which took four from 2,496 to 1,578.
A lone viewer's copy ranks by its deadline, which gained nothing beyond the noise. "Before" is one run, of seed 1. Figures include the viewer's changes of the same day, and not its later rules for promises.
Only the last two seeds of `six-matches`, `crowd-close` and the worlds had the changes of the table above.

| | Before | After, by seed | Mark | Median start, ms | Clean viewings | Switches a minute |
|---|--:|---|--:|--:|--:|--:|
| `homes-evening` | 0 / 654 | 0 / 98, 0, 139 | 0 / 15 | 831 to 698 | 1 | 0.015 |
| `homes-match` | 0 / 1,603 | 0 / 1,003, 1,051, 1,082 | 0 / 700 | 268 to 322 | 1 | 0.17 |
| `caches-2x` | 0 / 3,371 | 0 / 1,899, 1,624, 1,377 | 1 / 3,000 | 346 to 727 | 1 | 0.16 |
| `crowd-close` | 0 / 14,479 | 0 / 15,803 | 5 / 10,000 | 188 to 190 | 1 | 2.1 |
| `six-matches` | 27 / 46,620 | 5 / 3,197; 5 / 11,464; 0 / 14,780; **241** / 18,942 | 5 / 4,000 | 380 to 936 | 0.984 | 0.51 |

Starts are slower, probably since more are on the top rung; that was not separated. `final-low-latency` and `four-isps` were not run. A tenth of the former, with its outage, gave 0 / 6,437 and 8,294 for 6,788 and 11,512.

Of 64 worlds, unfiltered, 60 were within 20 of the bound, and the worst was 326 over. On the first 29, three were over before and two after, and mean downgrades went from 18,447 to 18,780.
One cold world, 820008, went from 19,333 downgraded to 31,167, and is not traced. Seven more with one rung and a channel went from a mean of 10,049 over the bound to 5,936. Four of them are still over 1,000, and the cold one refuses a third.
So the tuned worlds' gain carried over only in part.

**What each miss has left.**

- **`homes-evening`** has a floor of 0. Two thirds are on one new title, where a viewer and the copy that was ordered for it both take from a full origin. The rest are starts.
  Central bytes stay at 1.6%, against a rival's 0.6, since seeds and copies fill whatever the cap has spare. Rivals never seed.
- **`homes-match`** would be under 100 without the race above. A grant would have to say what its relay holds, or the second promise wait.
- **`crowd-close`** was not improved. Two fifths are joiners' first two segments, since a shard without viewers knows no lines. That is 6,000, so the mark needs a better recovery from the outage too.
- **`six-matches`** takes about 2.4 times one copy of each rung, which is the whole cap, but the first copies now come first. The second largest channel has most downgrades: it has one root a stripe, the last choice of boxes, and shares a shard with the largest.
  The 241 refusals came mostly in 20 s, while roots were late and the origin turned viewers' last tries away. Their cause is not traced. Spreading by a shard's whole load, and whole roots for small channels, were not run.

## Prediction

`no-prediction` started from caches that prediction had placed. Mended, it gives 0 / 7,170, 7,711 and 12,327 in `homes-bedtime`, against 5,356, 6,154 and 8,841 with prediction: a quarter fewer.
On the first seed the rivals, which still get those caches, give 731 / 7,521 and 845 / 7,635.

## Details, as of 0.7.0

An origin takes the rank for how soon the bytes are needed, and judges by the copies that it has sent how many viewers they serve. From the top:

| Bytes | For |
|---|---|
| A lowest rung, now | A crowd's first copy; then a viewer |
| An upper rung, now | A crowd's first copy; then a viewer who was promised it |
| What is needed, with time in hand | Spare copies that a crowd awaits, and viewers |
| What would be welcome | Viewers, and copies for a few |
| What nobody has asked for | Reading far ahead, seeding, and any copy while uploads are off. In a cold fleet a first copy counts as a crowd's. |

Where a title has no small rung, each region has a first copy of its own. A copy that has not spread counts as a first copy again, within a tenth of the origin's bytes.

## A new title's viewer waited behind its own copies

Adding up `homes-evening`'s bids by rank showed that copies of the top rung took 27 of the origin's 50 Mbps on the worst seed, while two in three of the viewers' own tries were turned away.
An order says when its viewer begins to read ahead. A copy took that for the deadline, and so ranked as needed twenty seconds early. The viewer's try ranked below it up to its promise, and went to the origin only three seconds before that.
The simulator's titles have no sound, so sound on the picture's grants had no part in this.

| Downgraded; nothing was refused | Seeds 1, 4, 5 and 6 | Mean |
|---|---|--:|
| Before | 114, 65, 375, 98 | 163 |
| Alone: at an origin, a try that no box has and that is promised next ranks as a pressing copy | 25, 49, 261, 82 | 104 |
| Alone: in a warm fleet, an upper rung's copy for under three viewers ranks no higher than a try | 41, 65, 277, 49 | 108 |
| Alone: that, and it claims to be due 12 s later | 16, 8, 188, 8 | 55 |
| The first and the third | 16, 24, 122, 25 | 47 |
| **Those, and such a try goes to the origin 5.5 s before its promise** | 16, 8, 106, 16 | 36 |

On seeds 11 to 13, which were not tuned on, it went from 269, 0 and 73 to 65, 0 and 8. The median start was 714 and 730 ms, and switches fell from 0.014 to 0.004 a minute. `opening-night` went from 94 to 67, which is within its noise.
Twenty-nine worlds with new titles, empty caches or a channel refused the same, and downgraded 18,735 for 18,696, with [the rules for live tries](forecast.md#live-tries) too.
One of them, where three homes in ten cannot be reached, went from 10,600 to 11,279 over eight seeds. One seed makes all of that.

**Roofline.** The floor is still 0. On the worst seed, at least seven viewers of new titles want 28 of the 50 Mbps, and the origin's queue holds about one top segment, so bids that come together are turned away though it has room on average.
A rival makes no copies, and leaves those viewers the whole cap. A longer queue for tries was not tried.

## A joiner's relays were all new

All of `town-final`'s downgrades that were traced were a joiner's first segments, 12 s behind the edge. Its three relays of one stripe had just been enlisted, and it waited 3.6 s for them, since a live segment that no relay has was no reason to look for more.
It now asks again after 0.2 s. In the first 68 s of six seeds, downgrades went from 63, 21, 3, 7, 0 and 0 to 24, 7, 0, 3, 0 and 0, and the slowest hundredth of starts from 2,463 to 1,706 ms. The median stayed at 525.
Whole runs of four seeds had given 30, 10, 0 and 0 before, so the rise from 2 to 13 between two builds is no more than seeds differ. It was not bisected.

# Late boxes: a tenth of a fleet that held up the rest

Figures are refused / downgraded per 100,000 in the simulator, one run each unless said.

**How we knew.** In [the whole region's drill](where-time-goes.md#the-second-round-with-server-faults) a tenth of the machines had 81% of the refusals, but the best half
downgraded 21,105 too, and healthy homes sent 2.6 times the greetings. No scenario had a box that answers, but late.

The event `homes_late` puts a share of boxes and viewers behind a line that delays each packet, or behind a shared queue with a rate. In the simulator a transfer pays
that once each way before it begins, and then runs at full speed, which flatters late homes. The split between healthy and late homes came from counters added for the trial.

## What spread it

A 32nd of `region-eighth.toml` with 700 titles and two schedulers, and all its storms. A tenth of the homes are hit from 60 s on.

| Their line | Healthy, films | Healthy, live | The late, films | Greetings, thousands |
|---|--:|--:|--:|--:|
| Sound | 2 / 100 | 0 / 8,169 | | 362 |
| 150 ms each way | 5 / 1,692 | 0 / 8,873 | 290 / 57,582 | 385 |
| 600 ms | 11 / 4,131 | 6 / **52,644** | 3,136 / 62,509 | 541 |
| 5 packets a second each, queued for up to 2 s | 4 / 570 | 0 / 5,147 | 45,368 / 27,388 | 441 |
| 600 ms, seed 2 | 27 / 5,197 | 0 / 62,527 | 3,368 / 61,146 | 550 |
| **With the changes below:** sound | 0 / 118 | 0 / 4,047 | | 361 |
| 150 ms | 1 / 411 | 0 / 5,391 | 135 / 56,537 | 391 |
| 600 ms | 0 / 203 | 0 / **2,798** | 3,354 / 60,718 | 432 |
| The queue | 0 / 197 | 6 / 3,060 | 23,807 / 46,569 | 418 |
| 600 ms, seed 2 | 0 / 182 | 0 / 3,872 | 2,978 / 61,527 | 420 |

The two sound runs show how far the live figure moves by chance.

I expected the full queue to do the most harm. It does the least to others: a box that drops packets soon looks gone, and everything handles that. The harm comes from one that always answers in the end.

1. **One late box passed for a shared queue.** A single trip of over a second was a [jam](backing-off.md). The first reply was rightly put down to its box, since others had overtaken it, but the replies to the second and third greetings had left alone. Greetings began 7,851 jams in all homes, against none.
2. **A late box never left its pools.** Any answer connected it again. The next bid was given up after 0.2 s, which doubted it, and two such doubted every box of the home. By arithmetic, one such trip also raised the home's idea of a round trip sixfold.
3. **Any beat ended a shard's doubt,** so a complaint took a late box out for one round trip. It stayed a relay, and a parent.

## What each change gains

A third of that size, for 120 s, without the last storm, and late by 600 ms from 40 s on. Healthy homes' downgrades; the live crowd is only 217, and its joining alone costs 7,336, or 12,650 on the other seed.

| Each on top of the last | Films | Live | Live, seed 3 | Greetings, thousands |
|---|--:|--:|--:|--:|
| Before | 1,345 | 46,251 | 42,842 | 96 |
| A box that misses a call while others are prompt rests for 5 s, and is called again | 1,511 | 32,968 | | 87 |
| A jam takes slow trips to two different boxes | 166 | 28,194 | | 89 |
| A box whose answer comes after a bid would have been given up counts as silent, and its trips as its own | 76 | 20,051 | | 79 |
| A shard also calls a box whose beat was 150 ms on its way, if a later one was prompt | 91 | 17,242 | 22,389 | 77 |
| **A relay that is late twice is dismissed** | **76** | **11,570** | **15,708** | **73** |
| No late homes | 14 | 7,336 | 12,650 | 53 |

Every verdict is relative. A shard whose own link is late rests nobody, since it has no prompt answer to go by. A home whose boxes are mostly late lengthens its patience until they count again.

| Not kept | Why |
|---|---|
| A late punch does not connect | 13,536 against 20,051 on one seed, and 14,996 against 11,938 on the next |
| Dismissing a relay at its first miss | 8,790 and 17,835, which is no different, and it would end any relay that pauses for a moment |
| Cutting a late box's speed in the shard's score | Not built. One beat forgives 15% of it, and parents are kept whatever their score. |

## What it costs

| Seed 5 | Before | After | First segment, ms |
|---|--:|--:|--:|
| `homes-evening`, `homes-outage`, `village`, `town-final`, `town-blackout` | | The same to the last digit | |
| `homes-match` | 0 / 580 | 0 / 639 | 391, 390 |
| `homes-bedtime` | 0 / 7,512 | 0 / 7,445 | 636, 699 |
| The same, seeds 6 and 7 | 0 / 5,166; 0 / 6,524 | 0 / 5,717; 0 / 6,695 | 439, 445; 447, 342 |
| `rural` | 0 / 6,904 | 0 / 6,980 | 2,507, 2,490 |
| `crowd-close`, seeds 11, 12 and 77301 | 0 / 15,086; 2.5 / 16,349; 0 / 17,746 | 0 / 15,349; 0 / 14,129; 5 / 17,041 | Within 12 |
| A 24th of `rough-storm`, with its jitter and frozen boxes | 12 / 11,450 | 11 / 11,446 | 1,035, 1,044 |
| The same, seed 6 | 117 / 11,871 | 68 / 11,565 | 1,012, 1,002 |

**Two holes in the rest.** At first any beat that came just after a call ended it, although the beat had left long before; the first test found that. And a call that had been answered could begin a rest that nothing ended,
if a second call fell due while the shard was behind. A model that read the code found that, and `RollCallTest` has it.

**Still open.** The late homes themselves gain little. Behind the shared queue their films refuse half as much, since shards stop naming the boxes beside them, but their live viewers still refuse 66%, against 92.
In the smaller trial they gained nothing. Those that are only late stay on low rungs.

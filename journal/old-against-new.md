# 0.4.0 against 0.5.0

The two builds took turns, three each, on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. Rows are in the order run.
Refused and downgraded are per 100,000 requests. "Wait" is the seconds that the machine's cores waited for the host's.

## The three storms

The scenario is an eightieth of `homes-region`: 9,722 boxes, 6,250 viewers, 250 titles, two schedulers of 15,625 datagrams a second, and a cap of 278 Mbps. It lasts 140 s, of which 30 are not scored.
From 30 s boxes are switched off for the night, and 1,389 viewers join a final over 60 s. At 95 s half the boxes go for 25 s. It ran as `hearthcast drill FILE --shrink 64`.
0.5.0 is 0df909d7. Every run scored 199,620 requests and kept the five promises.

| Build | Refused | Downgraded | First segment, median ms | Cores: all; homes, schedulers, origin, ledger | A request: homes' ms, packets | Busy, % (peak) | Timers late at p99, ms | Wait |
|---|--:|--:|--:|---|---|---|--:|--:|
| 0.4.0 | 0 | 2,782 | 276 | 14.3; 12.72, 0.30, 0.44, 0.54 | 6.54, 97 | 45 (98) | 66 | 79 |
| 0.5.0 | 0 | 888 | 467 | 11.3; 10.14, 0.26, 0.16, 0.45 | 5.25, 78 | 35 (95) | 23 | 239 |
| 0.4.0 | 4.5 | 4,928 | 297 | 14.1; 12.38, 0.34, 0.50, 0.59 | 6.37, 92 | 51 (92) | 175 | 1,008 |
| 0.5.0 | 0 | 952 | 484 | 13.0; 11.70, 0.32, 0.21, 0.47 | 6.19, 80 | 43 (93) | 87 | 452 |
| 0.4.0 | 0.5 | 3,087 | 272 | 13.6; 12.10, 0.27, 0.39, 0.53 | 6.13, 96 | 43 (93) | 89 | 102 |
| 0.5.0 | 0 | 832 | 483 | 11.6; 10.42, 0.28, 0.17, 0.45 | 5.28, 79 | 36 (96) | 59 | 45 |
| 0.4.0, simulated | 0 | 3,024 | 285 | | | | | |
| 0.5.0, simulated | 0 | 911 | 491 | | | | | |

The size was estimated from the cost of a request, not searched for, and was a little too large: the drill calls timers over 30 ms late saturated, which five of the six were.
Even so, 0.5.0 is within 9% of its simulation. The widest gap, 1.6 times, is in the run that waited most for the host.

**The first segment takes 0.2 s longer in 0.5.0,** in the simulator too. The likely cause is [waiting for the top rung](late-choice.md); that was not tested here.

The last pair by tens of seconds, as counts of refused / downgraded requests:

| From, s | Requests | 0.4.0 | 0.5.0 | |
|--:|--:|--:|--:|---|
| 0 | 15,651 | 210 / 12,391 | 31 / 12,509 | Every viewer starts |
| 10 | 15,599 | 0 / 1,490 | 0 / 766 | |
| 20 | 15,651 | 0 / 61 | 0 / 16 | |
| 30 | 15,894 | 0 / 327 | 0 / 253 | Scoring and the final begin |
| 40 | 16,507 | 0 / 473 | 0 / 251 | |
| 50 | 17,049 | 0 / 484 | 0 / 126 | |
| 60 | 17,671 | 0 / 477 | 0 / 65 | |
| 70 | 18,204 | 0 / 458 | 0 / 50 | |
| 80 | 18,840 | 0 / 482 | 0 / 45 | |
| 90 | 19,065 | 0 / 193 | 0 / 20 | Half the boxes go |
| 100 | 19,130 | 1 / 1,439 | 0 / 661 | |
| 110 | 19,065 | 0 / 1,236 | 0 / 107 | |
| 120 | 19,130 | 0 / 293 | 0 / 69 | They return |
| 130 | 19,065 | 0 / 301 | 0 / 14 | |

In the unscored first 30 s, 0.4.0 refused 2, 1,195 and 210 requests, and 0.5.0 refused 1, 362 and 31.

## Servers

These ran one after another on ten cores, load included, while the trials of the next section used the rest. 0.5.0 is d3362055, and 0.4.0 has [the patch](honest-placement-0.4.0.patch) that gives it the same mix.
No answer was wrong, no transfer lost and no request undecided.

```sh
./hearthcast bench origin --cores 1 --rate 2500 --files 3000 --seconds 8 --cap-mbps 5000
./hearthcast bench ledger --boxes 4000000 --rate 1000000 --seconds 20 --threads 3
./hearthcast bench placement --mix homes --rate 30000 --cold --seconds 30
```

| Build | Origin: transfers per CPU-second, cached; cold | p99, ms | Most Mbps | Ledger: receipts per CPU-second | p50; p99, ms | Restart, s | Scheduler: requests per CPU-second | p99.9, ms | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 3,565; 2,885 | 29; 19 | 4,250 | 197,735 | 66; 550 | 9.1 | 37,546 | 5.8 | 46 |
| 0.5.0 | 3,945; 2,679 | 15; 50 | 4,304 | 189,280 | 14; 139 | 12.9 | 46,463 | 5.2 | 10 |
| 0.4.0 | 4,049; 3,061 | 25; 13 | 4,689 | 243,447 | 11; 35 | 8.3 | 46,463 | 4.7 | 3 |
| 0.5.0 | 3,914; 2,970 | 23; 15 | 4,521 | 220,362 | 12; 60 | 9.6 | 51,487 | 5.5 | 2 |
| 0.4.0 | 3,899; 3,297 | 14; 9 | 4,627 | 233,922 | 12; 78 | 8.3 | 41,860 | 6.4 | 3 |
| 0.5.0 | 3,831; 3,158 | 21; 12 | 4,532 | 217,018 | 13; 81 | 10.6 | 47,796 | 5.0 | 20 |

The origin shows no change. The ledger credits 4 to 9% fewer receipts per CPU-second in each pair, though its median is inside 0.4.0's range, and it restarts later in every run.
The scheduler places 11 to 24% more in each pair. That machine had no nginx, so the comparison with it was not repeated.

## Drills that gave no result

Three more drills ran at `--shrink 16`: `load-80` and `caches-4x`, cut to 130 s, and a sixteenth of `final-low-latency` (760 boxes, 488 viewers, 109 more for the final, 20 titles, 22 Mbps), cut to 120 s.
The wrong guess was that each would end within 222 s. Receipts took about a minute or more to drain in both builds, so 16 of the 18 were stopped before their reports, all of 0.5.0's among them.
**Whether these drills stay within twice the simulator's downgrades is therefore not known.** Allow the whole drain of 120 s next time.

| Refused / downgraded (first segment, ms) | 0.4.0, the one drill that ended | 0.4.0, simulated | 0.5.0, simulated |
|---|--:|--:|--:|
| `load-80` | 0 / 3,770 (221) | 0 / 2,169 (231) | 0 / 43 (916) |
| `caches-4x` | 0 / 6,873 (257) | 0 / 7,329 (252) | 0 / 114 (669) |
| The small final, in whole segments | | 47 / 6,523 (178) | 0 / 2,126 (395) |
| The same in parts | | | 21 / 12,428 (381) |

Each is one seed, and kept the promises. **In parts, 97% of this small final's live requests were downgraded,** against 17% in whole segments. The cause was not traced; the cap, only three times the ladder's sum, is the first suspect.

`tools/homes/run first-segment` ran beside these on five cores and printed no figures for either build, for a reason that was not recorded. `uplink-live` was not run.

# What the correctness fixes cost

Fixes since 32fec20 touch two hot paths: the ledger's crediting and a scheduler's grants. The ledger probably credits about 6% fewer receipts
a CPU-second, and restarts about 1.3 s later. The scheduler's cost is still unknown, since neither commit held the rate in the runs below.

## Method

*Before* is 32fec20 and *after* is a336efbf, 115 commits later, so no difference can be put down to one fix. Each was built with
`./hearthcast --version`. They ran in turn, three times each with no warm-up, and the tables give every run in order.

Each benchmark had a fresh 32-core AMD EPYC virtual machine with 126 GiB, JDK 25.0.3 and `net.core.rmem_max` at 4 MiB. It ran only the servers and
their load, but its host was shared. *Wait* is how long its CPUs waited for the host's. *All CPU* is the whole command's, with the load and the set-up.

## Ledger

```sh
./hearthcast bench ledger --rate 2750000 --boxes 4000000 --seconds 25
```

| Run | Receipts per CPU-second | Replicas' CPU, s | p50, ms | p99, ms | Max, ms | Restart, s | All CPU, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before 1 | 288,563 | 238 | 16.4 | 77.4 | 134 | 10.1 | 808 | 19.7 |
| After 1 | 287,976 | 239 | 14.1 | 46.2 | 99 | 11.4 | 767 | 19.5 |
| Before 2 | 327,627 | 210 | 12.2 | 30.2 | 93 | 9.5 | 710 | 1.3 |
| After 2 | 302,060 | 228 | 12.4 | 39.9 | 112 | 10.9 | 735 | 1.0 |
| Before 3 | 317,985 | 216 | 12.0 | 43.8 | 125 | 9.6 | 715 | 2.4 |
| After 3 | 298,014 | 231 | 12.5 | 35.2 | 96 | 10.9 | 749 | 9.5 |
| Median before | 317,985 | 216 | 12.2 | 43.8 | 125 | 9.6 | 715 | 2.4 |
| Median after | 298,014 | 231 | 12.5 | 39.9 | 99 | 10.9 | 749 | 9.5 |

Every run held the rate through a snapshot, with nothing wrong and nothing resent.

- **CPU is probably higher.** The median is 6% fewer receipts a CPU-second, and the pairs lost 0.2%, 7.8% and 6.3%. The second pair was the least disturbed.
  But the median after lies within the range before, and the host disturbed the third run after more than its partner, so three runs do not settle it.
- **Latency** shows no difference beyond the spread.
- **A restart is slower** in every pair, by 1.3 to 1.4 s or about 14%, and the ranges do not overlap. The cause was not traced.

The [recorded figures](../docs/ledger.md#performance) are for 14M accounts at 4.2M a second, which is about the limit. These runs cannot be compared
with them, and do not show whether that rate still holds or how long a restart takes at that size.

## Scheduler

```sh
./hearthcast bench placement --mix homes --rate 70000 --cold --seconds 40
```

That is one shard, 356,364 boxes and 2,800,000 requests. An ask that gets no boxes counts as 10 s.

| Run | Requests per CPU-second | Scheduler's cores | p50, ms | p99, ms | Undecided | Asks a second | Repeated asks | Scheduler's drops | All CPU, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before 1 | 132,520 | 0.53 | 1.48 | 202 | 2,492 | 8,066 | 30,760 | 1,181 | 416 | 0.8 |
| After 1 | 137,168 | 0.51 | 1.45 | 10,000 | 3,127 | 7,705 | 29,137 | 26 | 384 | 0.2 |
| Before 2 | 128,648 | 0.54 | 1.65 | 10,000 | 9,622 | 9,707 | 68,204 | 12,805 | 389 | 0.7 |
| After 2 | 142,294 | 0.49 | 1.33 | 188 | 1,063 | 6,865 | 12,237 | 0 | 399 | 2.7 |
| Before 3 | 112,328 | 0.62 | 1.93 | 10,000 | 11,998 | 10,540 | 87,541 | 2,029 | 412 | 21.4 |
| After 3 | 105,969 | 0.64 | 4.78 | 10,000 | 72,344 | 17,063 | 261,003 | 0 | 415 | 27.5 |
| Median before | 128,648 | 0.54 | 1.65 | 10,000 | 9,622 | 9,707 | 68,204 | 2,029 | 412 | 0.8 |
| Median after | 137,168 | 0.51 | 1.45 | 10,000 | 3,127 | 7,705 | 29,137 | 0 | 399 | 2.7 |

No grant was wrong. But **no run was held**: p99.9 was 10 s in all six, so none is a result by [the benchmark's own rule](../docs/performance.md#figures).
The generator's own p99.9 was under 1 ms. The likely cause is `--cold`, which was chosen to save time and scores the load before it is steady. That was not checked.

- **CPU** shows no large cost, and no gain. The median is 7% better, but the pairs differ by +3.5%, +10.6% and -5.7%, and the runs did unequal work,
  since their repeats vary twentyfold. A cost of several percent could hide in that.
- **Tail latency** cannot be compared.
- The worst run was after the fixes, with 2.6% of requests undecided against 0.4% in its partner. The host disturbed both. One pair cannot show whether the fixes made that worse.

To settle it, run both commits without `--cold`, which takes about three minutes a run. That has not been done.

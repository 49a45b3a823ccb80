# What the fixes of 0.6.0 cost in speed

*Before* is 6d49f3ea. The two builds ran in turn, three times each with no warm-up, on a fresh 32-core AMD EPYC virtual machine whose host was shared.
The tables give every run in order. *Wait* is how long its CPUs waited for the host's.

## Ledger

*After* is 56fbfcd2, which [syncs a mark](bugs/zeroed_sectors_lose_credit.md) beside each batch, and [remembers several starts](several-starts.md).

```sh
./hearthcast bench ledger --rate 2750000 --boxes 4000000 --seconds 25
```

| Run | Receipts per CPU-second | p50, ms | p99, ms | Max, ms | Batches resent | Restart, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before 1, not held | 256,814 | 33.4 | 210.6 | 1,184 | 4,358 | 10.4 | 67.7 |
| After 1 | 274,402 | 21.3 | 76.9 | 1,028 | 139 | 12.9 | 29.6 |
| Before 2 | 287,114 | 12.8 | 45.4 | 104 | 0 | 11.9 | 2.8 |
| After 2 | 279,577 | 19.4 | 81.5 | 1,043 | 10,399 | 12.1 | 6.5 |
| Before 3 | 294,205 | 12.6 | 44.6 | 122 | 0 | 12.4 | 2.0 |
| After 3 | 277,276 | 18.6 | 56.5 | 125 | 0 | 13.3 | 2.3 |

No balance was wrong. The host disturbed the first pair. In the other two the median commit takes 6 ms longer, about half as much again, which fits the second sync.
They credit 3% and 6% fewer receipts a CPU-second, and one resent batches where 0.5.0 did not.

At cd7018c0, with [recent starts](recent-starts.md), in the same way:

| Run | Receipts per CPU-second | p50, ms | p99, ms | Max, ms | Batches resent | Restart, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before 1, not held | 261,116 | 41.3 | 295.7 | 1,234 | 1,941 | 10.2 | 104.6 |
| After 1 | 274,847 | 19.1 | 90.3 | 1,050 | 6,482 | 12.0 | 12.9 |
| Before 2 | 305,316 | 12.4 | 36.0 | 106 | 0 | 11.3 | 1.1 |
| After 2, not held | 277,149 | 19.2 | 106.7 | 1,053 | 10,490 | 12.9 | 7.7 |
| Before 3 | 300,322 | 12.5 | 32.1 | 105 | 0 | 13.6 | 3.4 |
| After 3 | 296,649 | 15.3 | 65.8 | 1,038 | 3,366 | 12.6 | 0.6 |

That adds nothing visible to the cost above. All three runs of the new build resent batches, against one of the old.

At 4251cdaa. No later change touches the ledger's path.

| Run | Receipts per CPU-second | p50, ms | p99, ms | Max, ms | Batches resent | Restart, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before 1, not held | 269,902 | 15.2 | 142.7 | 174 | 0 | 11.1 | 19.6 |
| After 1, not held | 272,148 | 24.6 | 145.2 | 1,035 | 3,027 | 13.3 | 37.1 |
| Before 2, not held | 242,752 | 116.5 | 4,587.5 | 8,864 | 2,872,335 | 19.4 | 133.1 |
| After 2, not held | 273,071 | 39.7 | 458.2 | 1,059 | 4,406 | 14.0 | 91.0 |
| Before 3 | 284,077 | 14.0 | 47.6 | 1,030 | 1,141 | 13.8 | 7.9 |
| After 3 | 273,632 | 22.6 | 83.1 | 1,032 | 1,958 | 12.8 | 12.6 |

No balance was wrong. The host disturbed the first two pairs. In the third, the median commit takes 9 ms longer, and a CPU-second credits 4% fewer receipts.

## Placement

*After* is dfe245cc, whose answers name their origin's address. For these runs the bench's asks were padded by `Sizes.LAYOUT_BYTES`, as a home's are.

```sh
./hearthcast bench placement --mix homes --rate 70000 --cold
```

| Run | Decisions per CPU-second | Decisions a second | Wait, s |
|---|--:|--:|--:|
| Before 1 | 21,031 | 42,525 | 4.2 |
| After 1 | 35,458 | 60,705 | 14.4 |
| Before 2 | 43,954 | 67,162 | 3.9 |
| After 2 | 48,922 | 68,540 | 0.2 |
| Before 3 | 46,969 | 68,623 | 0.4 |
| After 3 | 45,412 | 67,846 | 0.5 |

No grant was wrong, and no difference shows beyond the spread. Neither build holds this rate from a cold start, so these are not figures of a steady state.

At cd7018c0, where a shard counts the bytes that it sends homes, and has one more word for each box:

| Run | Decisions per CPU-second | Decisions a second | Wait, s |
|---|--:|--:|--:|
| Before 1 | 33,604 | 64,655 | 1.5 |
| After 1 | 41,354 | 65,299 | 2.6 |
| Before 2 | 52,090 | 69,800 | 9.9 |
| After 2 | 52,744 | 69,728 | 1.6 |
| Before 3 | 50,918 | 69,452 | 0.4 |
| After 3 | 43,222 | 65,957 | 1.0 |

No grant was wrong. The median per CPU-second is 15% lower, and within the old build's range.

At ccaf7ef0:

| Run | Decisions per CPU-second | Decisions a second | Wait, s |
|---|--:|--:|--:|
| Before 1 | 33,187 | 64,550 | 1.2 |
| After 1 | 50,375 | 69,518 | 1.8 |
| Before 2 | 47,847 | 69,331 | 0.5 |
| After 2 | 47,082 | 68,646 | 2.3 |
| Before 3 | 52,011 | 69,591 | 1.3 |
| After 3 | 47,021 | 69,121 | 0.4 |

No grant was wrong, and no difference shows beyond the spread.

At 5173035f:

| Run | Decisions per CPU-second | Decisions a second | Wait, s |
|---|--:|--:|--:|
| Before 1 | 37,132 | 66,541 | 7.6 |
| After 1 | 41,099 | 66,376 | 0.6 |
| Before 2 | 40,879 | 64,999 | 1.9 |
| After 2 | 40,402 | 65,047 | 6.6 |
| Before 3 | 37,298 | 61,729 | 3.3 |
| After 3 | 48,094 | 69,112 | 0.8 |

No grant was wrong, and no cost shows.

## Origin

*After* is cd7018c0.

```sh
./hearthcast bench origin
```

| Run | Transfers per CPU-second | Cold | p99, ms | Cold p99, ms | At the cap, Mbps | Wait, s |
|---|--:|--:|--:|--:|--:|--:|
| Before 1 | 3,937 | 2,604 | 3.5 | 7.1 | 7,607 | 1.1 |
| After 1 | 4,032 | 2,688 | 2.5 | 4.6 | 7,614 | 1.4 |
| Before 2 | 4,639 | 2,907 | 2.1 | 4.4 | 7,614 | 0.2 |
| After 2 | 4,194 | 2,632 | 2.2 | 4.7 | 7,614 | 0.2 |
| Before 3 | 4,875 | 2,890 | 2.1 | 4.6 | 7,612 | 0.6 |
| After 3 | 4,587 | 2,525 | 2.2 | 6.0 | 7,614 | 0.5 |

Both held 4,500 transfers a second, with none lost or wrong. The medians per CPU-second are about a tenth lower, and within the old build's range.

The pacer later came to read an unslewed clock through a foreign call. Here *before* is ccaf7ef0, and *after* 022585a5:

| Run | Transfers per CPU-second | Cold | p99, ms | Cold p99, ms | At the cap, Mbps | Wait, s |
|---|--:|--:|--:|--:|--:|--:|
| Before 1 | 3,759 | 2,381 | 3.0 | 8.4 | 7,596 | 9.8 |
| After 1 | 3,797 | 2,415 | 2.6 | 5.5 | 7,612 | 1.8 |
| Before 2 | 4,036 | 2,732 | 2.4 | 4.3 | 7,614 | 4.7 |
| After 2 | 4,257 | 2,475 | 2.3 | 4.9 | 7,614 | 0.5 |
| Before 3 | 4,132 | 2,538 | 2.3 | 4.7 | 7,614 | 1.0 |
| After 3 | 4,712 | 2,577 | 2.1 | 5.0 | 7,614 | 1.3 |

No cost shows.

Live ingest and the gateway have not been timed.

## Storms

Simulated with `--seed 7301`, which no run had used. *After* is 019955a7, which lacks [one later change](bugs/drained_anchor_loses_root.md) to the scheduler. Every run kept the five promises.

| Before / after | Refused per 100,000 | Downgraded | Median start, ms | Central bytes, % |
|---|--:|--:|--:|--:|
| double-storm | 0.9 / 1.5 | 10,865 / 10,905 | 862 / 877 | 0.56 / 0.56 |
| perfect-storm | 11.3 / 11.0 | 2,484 / 2,411 | 707 / 705 | 0.47 / 0.47 |
| town-blackout | 0 / 0 | 9,281 / 9,441 | 705 / 717 | 0.74 / 0.73 |

One seed cannot tell these differences from chance. Three of the six runs of double-storm, one before and two after, were stopped by a time limit on a disturbed host.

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

Origins and live ingest have not been timed.

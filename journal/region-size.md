# A shard's work at a region's size

**Problem.** A shard was tuned on fleets of 30,000, and a region has 778,000 boxes. Reading the code found walks as long as the region. `ShardWorkTest` then counted them:
it loads a copy of the scheduler in which every branch and call adds one step. A quarter of the boxes hold one shelf, the crowd watches that and a channel, and half the boxes then fail.
Counting inside the product was the other option, but it would only see the loops that we had thought of. Copies inside the JDK, as in `ArrayList.remove`, are not seen.

| Steps, before and after | 5,000 boxes, 1,000 viewers | 50,000; 25,000 | 778,000; 1,000 | 778,000; 400,000 |
|---|--:|--:|--:|--:|
| An ask for a run | 4,729; 4,315 | 31,393; 4,651 | 249,086; 4,419 | 434,856; 5,117 |
| An ask for a channel | 7,824; 6,903 | 8,004; 6,993 | 7,900; 6,908 | 8,190; 7,002 |
| A beat | 110; 114 | 119; 124 | 105; 108 | 120; 124 |
| A change of stock | 3,386; 207 | 32,917; 168 | 510,667; 168 | 510,667; 168 |
| A new live segment | 2,716; 1,265 | 47,486; 7,328 | 2,786; 1,251 | 698,693; 7,490 |
| The longest tick, in thousands | 214; 71 | 2,067; 288 | 32,002; 409 | 31,964; 888 |

In CPU time, on a busy machine and without sockets, an ask for a run took 8, 11, 33 and 40 µs at these sizes, and now takes 9, 11, 13 and 10. A beat takes about 1.5 µs throughout, much of it the meter's.
An ask for a channel takes 17, 24, 47 and 20 µs, about as before: its steps are the same, so the rise is probably cache misses.

| What grew | Now |
|---|---|
| Finding a box among a shelf's holders, up to 240 times for one ask's copies | Holders are hashed by box, for a quarter more memory. A sorted array would still move half its entries at each join, and a list on each box would double the memory. |
| Surveying a shelf | It stops at 64 copies of each title. A fixed sample would miss a new title's only copy, and seed it again. |
| Finding a channel's roots among its relays, and taking out a relay that has gone | Roots have a list, and the last relay fills the gap. |
| Doubting all boxes in an outage, and the sweep for silent ones | At most 8,192 a tick. |
| Rehashing all crowds | The table is in 64 parts. |
| Planning shelves, 0.1 s on every shard at each publication with 20,000 titles | 256 titles a tick. |

Past 262,144 runs on a shard, a channel's crowd was not kept either, so it would have had no relays.

**What still grows.** The mean tick rises until its parts reach their limits, at about 330,000 boxes, and the census then takes longer than 2 s. A shelf's table is rehashed
at once when it grows by a quarter, which is two million steps for one on 195,000 boxes. The simulator's profile at 778,000 boxes is flat, and it was left alone.

**A false alarm.** live-sharp copied a fifth more on two of the first three seeds. Three more showed that it has such episodes either way: before, it downgraded 46, 49, 16, 33, 327 and 31
per 100,000, and after, 58, 49, 24, 35, 55 and 30.

## Details, as of 0.6.0

**homes-region, one whole region of 778,000 boxes in the storms, refused 446** (target 10) and downgraded 6,200, at db2ae04. It refused nothing until half its boxes left. The run took
over two hours and 56 GB, and was stopped while receipts drained, so the promises were not judged. A sixth of it refuses 8.7 at ccaf7ef0, but only one request after its boxes leave. It downgrades 910, and keeps the five promises.

# What the correctness fixes cost

Fixes since 32fec20 touch three hot paths: the ledger's crediting, a scheduler's grants and an origin's sending. The ledger probably credits about 6% fewer receipts
a CPU-second, and restarts about 1.3 s later. A scheduler shows no cost at 70,000 requests a second. An origin holds its rate and fills its cap as before,
but may make about 7% fewer transfers a CPU-second, which three runs do not settle.

## Method

*Before* is 32fec20. *After* is a336efbf, 115 commits later, for the ledger and the scheduler with `--cold`. It is 799d3ac2, 285 commits later,
for the scheduler under steady load and the origin. So no difference can be put down to one fix. Each was built with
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

### Under steady load

```sh
./hearthcast bench placement --mix homes --rate 70000
```

That is one shard, 356,364 boxes and 700,000 requests, scored for 10 s.

| Run | Requests per CPU-second | Scheduler's cores | p50, ms | p99, ms | p99.9, ms | Asks a second | Repeated asks | All CPU, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before 1 | 122,591 | 0.57 | 1.33 | 8.0 | 12.7 | 5,861 | 496 | 532 | 0.5 |
| After 1 | 148,305 | 0.47 | 1.21 | 2.9 | 4.6 | 5,821 | 465 | 525 | 3.7 |
| Before 2 | 144,032 | 0.49 | 1.24 | 2.9 | 4.4 | 5,825 | 484 | 507 | 0.4 |
| After 2 | 153,846 | 0.46 | 1.22 | 2.8 | 5.6 | 5,850 | 443 | 525 | 4.4 |
| Before 3 | 147,991 | 0.47 | 1.22 | 2.8 | 6.3 | 5,864 | 469 | 509 | 0.4 |
| After 3 | 157,303 | 0.45 | 1.21 | 3.6 | 7.4 | 5,844 | 481 | 508 | 1.1 |
| Median before | 144,032 | 0.49 | 1.24 | 2.9 | 6.3 | 5,861 | 484 | 509 | 0.4 |
| Median after | 153,846 | 0.46 | 1.21 | 2.9 | 5.6 | 5,844 | 465 | 525 | 3.7 |

All six runs were held, with no request undecided, no datagram dropped and no grant wrong. They did equal work, within 1% in asks.

- **CPU shows no cost.** The median is 7% more requests a CPU-second, and the pairs gained 21.0%, 6.8% and 6.3%. That is no proof of a gain: it is smaller than
  the range before, and both commits got faster with each run, which favours the one that ran second.
- **Latency** shows no difference beyond the spread.

The shard used about half a core, so these runs say nothing of its highest rate, of overload or of losing a scheduler.

### With `--cold`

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
The generator's own p99.9 was under 1 ms. The likely cause is `--cold`, which was chosen to save time and scores the load before it is steady.
The same commit before held the rate without it, though on another machine and for 10 s, not 40.

- **CPU** shows no large cost, and no gain. The median is 7% better, but the pairs differ by +3.5%, +10.6% and -5.7%, and the runs did unequal work,
  since their repeats vary twentyfold. A cost of several percent could hide in that.
- **Tail latency** cannot be compared.
- The worst run was after the fixes, with 2.6% of requests undecided against 0.4% in its partner. The host disturbed both. One pair cannot show whether the fixes made that worse.

## Origin

Since e3c1f550 an origin calls `getsockopt` for each piece that it sends, to charge headers and retransmissions to its cap.

```sh
./hearthcast bench origin
```

The origin has four cores and files of 200 KB. After warming up, it is offered 4,500 transfers a second of *cached* files for 10 s, and then 5,000 *cold*
files, once each, at the same rate. nginx was not installed, so there is no comparison with it.

| Run | Cached, per CPU-second | p50, ms | p99, ms | Cold, per CPU-second | p50, ms | p99, ms | All CPU, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before 1 | 4,487 | 1.2 | 3.0 | 2,907 | 2.4 | 5.2 | 245 | 0.2 |
| After 1 | 4,649 | 1.1 | 2.1 | 2,841 | 2.3 | 5.6 | 212 | 0.2 |
| Before 2 | 4,582 | 1.1 | 2.1 | 3,067 | 2.2 | 4.1 | 214 | 0.2 |
| After 2 | 4,011 | 1.2 | 2.2 | 2,688 | 2.4 | 4.6 | 222 | 0.6 |
| Before 3 | 4,559 | 1.2 | 2.2 | 2,857 | 2.4 | 4.6 | 223 | 0.4 |
| After 3 | 4,229 | 1.2 | 2.3 | 2,703 | 2.3 | 4.4 | 220 | 0.8 |
| Median before | 4,559 | 1.2 | 2.2 | 2,907 | 2.4 | 4.6 | 223 | 0.2 |
| Median after | 4,229 | 1.2 | 2.2 | 2,703 | 2.3 | 4.6 | 220 | 0.6 |

Every run held the rate in both trials, with nothing refused or lost, and no byte was wrong in any trial.

The same runs end with 10 s of 4,984 transfers a second, which is more than the cap of 8 Gbps lets through. They begin with 10 s of 4,500 a second on an origin
that has just started, which neither commit holds.

| Run | At the cap: Mbps | Per CPU-second | p99, ms | Lost | Just started: refused | Lost |
|---|--:|--:|--:|--:|--:|--:|
| Before 1 | 7,760 | 4,448 | 249 | 295 | 11,927 | 639 |
| After 1 | 7,769 | 4,552 | 221 | 370 | 2,766 | 0 |
| Before 2 | 7,777 | 4,450 | 222 | 317 | 3,253 | 126 |
| After 2 | 7,769 | 4,308 | 245 | 259 | 3,925 | 65 |
| Before 3 | 7,777 | 4,285 | 223 | 308 | 2,963 | 191 |
| After 3 | 7,769 | 4,554 | 226 | 347 | 3,490 | 34 |
| Median before | 7,777 | 4,448 | 223 | 308 | 3,253 | 191 |
| Median after | 7,769 | 4,552 | 226 | 347 | 3,490 | 34 |

- **Cached files may cost more CPU.** The median is 7% fewer transfers a CPU-second, below the range before. But the pairs differ by +3.6%, -12.5% and -7.2%,
  the best run of all was after the fixes, and the host disturbed the two slow runs most, though only slightly.
- **Cold files probably do.** The median is also 7% lower, the pairs lost 2.3%, 12.4% and 5.4%, and the ranges do not overlap. That trial lasts only about a second.
- **At the cap there is no sign of a cost.** The median is 2% more transfers a CPU-second, and the pairs differ by +2.3%, -3.2% and +6.3%. This trial makes the
  new call too, which is a reason to doubt the 7%.
- **Latency, and the rate at the cap,** show no difference beyond the spread.

These runs do not show what the `getsockopt` itself costs. That needs e3c1f550 against its parent, with more and longer runs. Nor do they cover small files, overload or a real
network: loopback's packets are large, so its headers take about 0.1% of the cap, and an MTU of 1,500 would take more.

## The fixes since e04b115a

These change how a scheduler picks an origin, takes a box in and orders copies. It may now decide about 9% fewer requests a CPU-second, which three runs do not settle,
and it allocates about 23% more for each.

*Before* is e04b115a and *after* is 6c37ea7b. The method is as above, on a fresh 32-core AMD EPYC virtual machine.

```sh
./hearthcast bench placement --mix homes --rate 30000 --cold --seconds 45
```

That is one shard, 152,728 boxes and 1,350,000 requests. The size and `--cold` were chosen to save time.

| Run | Requests per CPU-second | Scheduler's cores | Bytes allocated a request | p50, ms | p99, ms | p99.9, ms | Asks a second | Repeated asks | All CPU, s | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before 1 | 121,293 | 0.247 | 117 | 1.45 | 3.7 | 8.4 | 2,515 | 977 | 321 | 1.6 |
| After 1 | 106,719 | 0.281 | 142 | 1.51 | 3.4 | 4.9 | 2,511 | 935 | 316 | 5.3 |
| Before 2 | 111,294 | 0.270 | 116 | 1.48 | 3.2 | 4.8 | 2,506 | 894 | 309 | 4.8 |
| After 2 | 110,294 | 0.272 | 147 | 1.48 | 3.3 | 4.8 | 2,506 | 882 | 313 | 2.0 |
| Before 3 | 124,080 | 0.242 | 117 | 1.45 | 3.2 | 4.7 | 2,507 | 900 | 299 | 0.8 |
| After 3 | 115,187 | 0.260 | 144 | 1.47 | 3.3 | 4.8 | 2,509 | 966 | 294 | 0.3 |
| Median before | 121,293 | 0.247 | 117 | 1.45 | 3.2 | 4.8 | 2,507 | 900 | 309 | 1.6 |
| Median after | 110,294 | 0.272 | 144 | 1.48 | 3.3 | 4.8 | 2,509 | 935 | 313 | 2.0 |

All six runs were held, with no request undecided, no datagram dropped and no grant wrong. They did equal work, within 1% in asks.

- **CPU is probably higher.** The median is 9% fewer requests a CPU-second, just below the range before, and the pairs lost 12.0%, 0.9% and 7.2%. The slowest run of each commit
  is the one that the host disturbed most, and the ranges overlap. The third pair was the least disturbed.
- **Allocation is higher** in every pair, by 25 to 31 bytes a request. The cause was not traced.
- **Latency** shows no difference beyond the spread.

The shard used about a quarter of a core, and its load was scored before it was steady. So these runs say nothing of its highest rate, and cannot be compared with those above.

### A box on a lossy line

Since c76284c0, [lasting losses shrink a box's room for jitter](bugs/jitter_hides_short_buffer.md). Here *after* is 6f24fa88, on another fresh machine of the same kind.

```sh
tools/homes/run lossy
```

One box sends to one viewer, 100 ms away, with 1% of packets lost each way. The mark is a goodput of 75% of the line.

| Run | Goodput, % of the line | All CPU, s | Wait, s |
|---|--:|--:|--:|
| Before 1 | 79.8 | 151 | 0.2 |
| After 1 | 80.6 | 150 | 1.0 |
| Before 2 | 80.7 | 150 | 0.7 |
| After 2 | 76.2 | 151 | 1.0 |
| Before 3 | 80.4 | 155 | 7.2 |
| After 3 | 75.4 | 153 | 0.8 |
| Median before | 80.4 | 151 | 0.7 |
| Median after | 76.2 | 151 | 1.0 |

**Goodput is probably lower.** All six runs met the mark, but two of the three after did so narrowly, at 4 and 5 points under their partners, while those before lie within one point.
That fits the fix's recorded cost, that such a line is sometimes taken for a short buffer. The commits differ in much else, so these runs do not prove that cause. A first try measured nothing, since nftables was not installed.

## Details, as of 0.6.0

Side by side with 0.3.0, builds with part of 0.4.0's fixes made no fewer requests a CPU-second at a scheduler. Later fixes then took about 9%.

# Filling the line, and what that costs a box

## The problem

After ten minutes of `tools/homes/run uplink-live`, a box of 0.4.0 delivered 74% of its line to players, for 0.16 cores and 139 MB, and added 31 ms to the household's round trip.
The aim was 90%, 0.07 cores, 128 MB and 20 ms. The trial had hidden part of this: it warmed up for 15 s, and its players never retried.

With the [drift of the line's estimate](short-buffers.md) fixed, a capture accounted for the rest, in points of the line: 7.0 for headers, 3.2 for parts of chunks thrown away at a cut-off,
2.1 idle during full collections of the box or a viewer, and 0.6 other idleness. The roofline is 95.3%, a wide packet's share of content.

## Each change

Real runs are of one minute after two, one each, on four cores of a virtual machine at loads of 30 to 150. Goodput moves by about 2 points between such runs, and cores by 0.02.
Virtual time is `Street`, seven seeds.

| Change | Its own gain |
|---|---|
| Packets of 1,450 bytes with an 8-byte header | In virtual time 91.9% became 94.1%. By arithmetic the width gives 1.1 points and the header 1.4. |
| Those, trains (GSO) and a cipher for each key | Goodput 85.1 to 88.9%. The network thread 0.119 to 0.098 cores, the first under a profiler. These were not run apart; expanding keys was 0.002 in the profile, and sending 0.021. |
| Routes share their three samples | Four viewers' queue at p95 24 to 14 ms in virtual time, and 25 to 18 on a real line |
| Bursts of 10 ms while several routes fill a deep buffer | 171 pulls a second to 110. The network thread 0.098 to 0.081, in a run that also compiled sooner. |
| Bursts of at least 1.3 ms | Behind 6 ms of buffer, 1,690 pulls a second to 890; the household keeps 92% with both |
| Finishing a chunk that is nearly out | Parts of chunks 3.2 points to 1.2 |
| The calendar once a second | It was 0.006 cores in the profile. Not run alone. |
| The box's own jars, and BouncyCastle on the boot path | 285,000 live objects to 214,000; about 4 MB |
| 1.2% of loss is heavy on a line that was lately clean | Under a limit of 16 Mbps behind 6 ms with jitter, wide packets had taken the household from 81% to 71%. With this it keeps 83% (81 to 86). |

The last chunk goes in one burst with the cut-off. Pacing it would finish every chunk, but the upload would then move after its slot was free, or hold up the urgent one.

## All together

One run each, at loads of 30 to 230, with another trial on the same four cores. The later runs had the busier machine, with up to 23% of their cores' time stolen.

| `uplink-live` | Goodput, % | p95, ms | Cores | MB |
|---|--:|--:|--:|--:|
| 0.4.0, after ten minutes | 74.0 | 31 | 0.161 | 139 |
| With the drift fixed, beside it | 85.6 | 24 | 0.177 | 139 |
| With all of the above | 86.5 | 13 | 0.142 | 131 |
| The same after 100 s, on a calmer machine | 90.0 | 18 | 0.112 | 127 |

The last two also have cheaper polls of the directory and of live indexes. `lossy` gave 72.5% on 0.4.0, 70.3% with the drift fixed, and 73.5% now. In virtual time it is 80.5% before these changes and 81.1% with wide packets,
so the gap that was seen earlier looks like load. Behind CoDel, one real run sent only 42% of the line in 20 s, at a load of 230; virtual time gives 85 to 94%, and it was not traced.

## What failed

| Tried | Result |
|---|---|
| Bursts of 10 or 12 ms everywhere | A lone viewer's lease took 366 and 383 ms for under 330. Behind a short buffer with 0.1% of loss the household kept 57 to 61%. |
| Long bursts of 8 ms, not 10 | Small gaps on a real line fell from 2.4 points to 0.4, for the same cores, in one short run. Two tests of congestion then fail: 563 pulls a second under random loss, and exactly 80% behind 7 ms. Both vary widely with the seed, as they did before these changes. Worth having once that is traced. |
| Not counting any wide packet's loss while the route is taken for narrow | It would hide real overflow, so only a try is excused |
| 0.7% of loss as heavy, with twice as many losses excused | With 0.1% of random loss behind a short buffer, the box fell to 25% on one seed |
| Compiling five times as soon | Code passed the sweeper's 6 MB, and each sweep is a full collection: 0.56 a second for 0.25. A box comes near that size anyway, so the limit is now 8.4 MB. |
| G1, which frees large arrays without a full collection | Half as many full collections, but 179 MB for 131 |
| The optimising compiler alone, with little inlining | 131 MB too, and the network thread took about 40% less for each byte, on overloaded cores. It was still compiling for 0.02 cores after two minutes, and a new viewer would interpret its first segments. Not kept; worth a quiet run. |

Pooled segment buffers were not built. Content is an array of exactly its length, which the gateway, relays, the cache and the library's users all keep for as long as they like.
A pool needs a type with a length and an owner in all of those. A playing box therefore still has a full collection for each 2 MB segment, which costs 0.015 cores and a point or two of the line.

## What is left of the processor's time

A profile before these changes, on a busy machine, had 0.075 cores outside the network thread: collections 0.018, the gateway and its playlists 0.029, reading and hashing 0.014, the directory 0.007, compilers and receipts 0.007.
So the packet path alone cannot reach 0.07. About 0.02 of the whole was in the interpreter.

## Details, as of 0.6.0

A box that fills its uplink while it plays live: Verified goodput **86.5%**, and 90.0% after 100 s on a calmer machine; 0.4.0 has 74%

Its footprint: **0.14 cores** and **131 MB**, and **0.11** and 127 in the shorter run; 0.4.0 has 0.16 and 139. On demand*, **142 MB**.

With 100 ms and 1% loss, a box delivers **73%** of the line; 0.4.0 has 72%

**Wide routes.** A box tries one wide packet of real data, and sends only those once one has arrived; content is then 95% of an Ethernet line. After a timeout, or six lost in a row,
it halves what it has to repeat and goes back to narrow ones. It tries again after 0.1 s, and then four times as long each time, up to 7 minutes.

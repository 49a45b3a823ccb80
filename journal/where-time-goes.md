# Where the time goes in the evening peak

## Questions for a cluster, written before borrowing one

One machine carries about a hundredth of a region, so it cannot say:

1. At an eighth of `homes-region` with its whole audience, do real processes refuse what the simulator does? What does a request cost once nearly every packet leaves its machine?
2. Do servers, at the real load of an eighth and then of more, hold up joining, the mass start or the return of half the boxes?
3. Does size itself hide a fault, as it did before?
4. After the whole region had failed: does half of it, with one origin and so the same load on that, come through once crowds leave a silent origin alone?

## The table

`homes-region` at `--shrink 1024`: every home, request, packet header, key and signature is real, and a top segment has 2 KB. Each column is one run, printed by `tools/drill-table`.
Cluster machines are virtual EPYCs with 8 cores for homes and 4 for servers. Their speeds differ, and their traffic passes a tunnel that uses their own cores. Requests are all checked; leases and receipts for one box in 32.

| | A 400th, on 8 shared cores | An eighth, on 31 + 4 machines, before |
|---|--:|--:|
| Boxes; viewers with the crowd | 1,944; 1,528 | 97,222; 76,389 |
| Refused / downgraded per 100,000, after 30 s | 22 / 2,159 | 173 / 9,656 |
| Promises | Kept | Four kept; [slots unproven](#a-lease-used-after-its-end) for one lease |
| Time from power-on to the last receipt, s (the limit is 266) | 355 | 359 |
| A request's cost to the fleets, ms (the limit is about 0.8) | 3.8 | 5.9 |
| **Half, 90% and the last of the machines had finished after, s** | | |
| Boxes join | 13 | 13, 13, 13 |
| Mass start | 15 | 12, 34, never |
| Boxes are switched off | 0 | 0, 0, never |
| The live crowd joins | 0 | 0, never, never |
| Half the boxes leave | 41 | 10, never, never |
| They come back | 26 | 0, never, never |
| Receipts drain | 93 | 82, 93, 97 |
| **The typical request and the slowest 1%, ms** | | |
| A start or a seek | 606; 2,621 | 434; 2,359 |
| A later request, until it is in hand | 1; 13 | 0; 25 |
| An ask, until a shard's answer | 10; 209 | 22; 467 |
| A fetch, mostly ahead: until its first bid | 0; 8,389 | 0; 6,947 |
| ... then until its first byte | 29; 7,733 | 70; 6,423 |
| ... then until its last | 1,704; 9,699 | 1,638; 9,437 |
| **The cores of homes' machines; of servers', %** | | |
| Our processes, with their system calls | 29 | 43; 13 |
| The tunnel and the kernel's network threads | | 13; 13 |
| Waiting for disk | 0 | 0; 0.5 |
| Stolen by the hypervisor | 2 | 11; 12 |
| Idle, until the next packet or timer | Others' work | 33; 62 |

A machine has finished a storm after the last five seconds in which it refused over 0.1% or downgraded over 5%. "Never" means not before the next event.

**The limits.** The job runs in real time: 22 s of lead, 240 of viewing and the last deadline of 4. The rest is receipts, which wait for their grants to run out, and not for the ledger, which acknowledges the typical one in 63 ms.
Boxes join on a timer too: they are switched on over 4 s, and each then waits up to 8.4 s. For CPU, I counted what a request cannot do without at this shrink:
0.2 ms to check a signature and 0.07 to make it (from the profile), and 50 packets at about 10 µs for both ends' cipher and system calls (an estimate).

**Why the last were last: slower machines.** All had the same work, within 0.3%. Twenty machines refused 0 to 3 and downgraded 1,470 to 1,840 throughout. Seven lost 15 to 43% of their time to the hypervisor,
downgraded 10,600 to 69,500, and had 98% of all refusals. They were only 40 to 66% busy: homes [gave way together](short-of-cpu.md), far beyond the excess, and four lanes could not use eight cores.

## What a request costs

The profile is flat, and looks like cache misses: checking signatures is the largest piece, at 5%. So the JVM was tried first, with five or six machines for each choice in one run of the eighth, from 100 to 130 s.

| The fleets' JVM | ms a request | Of that, in lanes | Refused in the first 10 s, % (stolen, %) |
|---|--:|--:|--:|
| ZGC, 0.8 GB, without profile counters: as it was | 5.9 | 4.9 | 4.4 (10) |
| With the counters | 4.8 | 3.7 | 14 (20) |
| Also 5 GB, and compact headers | 3.9 | 3.7 | 18 (16) |
| G1, 8 GB, on huge pages | 3.5 | 3.2 | 14 (25) |
| **Shenandoah, likewise** | **3.5** | 3.3 | 3.5 (7) |
| Parallel, likewise | 3.0 | 2.9 | 3.1 (10) |

Parallel is cheapest, but a full collection would come out of promise 2's margin of 320 ms. The last column follows the steal more than the JVM.
**The `-XX:-C1Profile*` flags cost a quarter**, so they now stay only where more than eight lanes share a JVM, as in the full-size `DrillTest`; whether they help there was not measured again.
Large segments keep ZGC: at `--shrink 4` on starved cores, the one run with Shenandoah stalled lanes for a second.

**The harness multiplied retries.** Each range that a box uploaded made, hashed and signed its whole segment again: 47% of the fleet's CPU at full size, and more with every hedge. It now makes the range alone, and each manifest once: 15%.
The "61 ms in place of 3" of [the saturated drill](one-queue.md) compared two shrinks, too. An unshrunk top segment costs about 50 ms on a calm machine.

## A lease used after its end

One holder, on the machine with 43% stolen, read a lease's first bytes 4.7 s after its bid, before the timer that would have let go at 4.2. It proved them, so the record had a credit for a lease that nobody had held.
The box had kept its slot, and no upload was over any box's slots. A holder now leaves such a lease unused.

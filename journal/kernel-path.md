# Batches, the collector and the kernel

**Problem.** Prefetching cut user time on a Xeon and did nothing on an EPYC, where bare placement stayed near 0.6 of a C echo.

A profile of the echo there is flat: no kernel function takes more than 4% of its 4.7 µs. Ours has the same functions in about the same
proportions, and 5 µs in all, so shorter asks or fewer wake-ups could save little and were not tried. Three quarters of the echo leaves
about 1.3 µs for a decision, and we spent 4.

## Variants

The bare mix on one thread, four variants at a time, one figure for each run. The machine's speed varies by more than most
effects, so the guide is user time over kernel time. The first five rows were offered 110,000 a second and were saturated; the
rest, 90,000.

| Variant | Per CPU-second | User over kernel |
|---|---|---|
| Shenandoah, batches of 256 | 113,872; 99,634 | 0.82; 0.85 |
| G1 | 108,555; 113,391 | 0.77; 0.72 |
| No prefetching | 114,822 | 0.89 |
| The clock read once a batch | 101,914 | 0.87 |
| The socket read every 3 ms | 95,525 | 1.08 |
| Shenandoah, batches of 256 | 83,578; 95,722 | 1.06; 1.00 |
| No prefetching | 91,621 | 1.03 |
| Prefetching 32 at a time | 89,938 | 0.78 |
| 12 at a time | 94,736 | 0.77 |
| 32, and 256 to a `sendmmsg` | 107,398 | 0.78 |
| 32, pinned to two cores | 112,500 | 0.92 |
| 32, with G1 | 116,279 | 0.58 |

Prefetching for 256 datagrams was worth nothing, and for 32 about a fifth of user time, so batches are now 32 throughout. Our guess is that 256
decisions touch more than this processor's TLB or its 512 KiB cache holds. Nothing else was kept.

**We misread G1's lead** as the cost of Shenandoah's barriers. Shenandoah was giving its heap back and taking it again without huge
pages, which `5f4e70b` ends. Every Shenandoah row above has that fault, and the batch size has not been compared since, nor on the Xeon.

## Before huge pages came back

Build `20f17ea`, three runs, with the commands in [performance.md](../docs/performance.md). The host was busy during the runs of several threads.

| Per CPU-second; p99.9 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Echo, opentracker, Redis | 218,899, 128,449, 45,695 | 206,235, 95,112, 26,920 | 191,767, 125,306, 32,764 |
| Bare at 110,000 | 120,290; 0.2% lost | 104,408; 6% lost | 107,864; 2% lost |
| Full at 75,000 | 85,130; 101 | 52,030; 27% lost | 75,681; 931 |
| 1 thread at 50,000 | 72,780; 8.5 | 60,024; 31 | 73,746; 5.4 |
| 2 at 100,000 | 71,479; 2.0 | 53,937; 155 | 66,093; 2.2 |
| 4 at 200,000 | 81,532; 27 | 38,399; 22% lost | 73,206; 11 |
| 8 at 400,000 | 76,204; 5.7 | 53,843; 1,112 | 56,810; 1,374 |
| 16 at 500,000 | 58,671; 1,403 | Out of time | 65,487; 5.2 |

## A million a second

| Shards and generator threads | Offered | Outcome |
|---|---|---|
| 16 and 12, once with each collector | 1,000,000 | Nothing decided; the generator was 8 s behind |
| 20 and 8 | 1,000,000 | Stopped after 200 s |
| 14 and 17, before and after `5f4e70b` | 1,000,000 | 1% and 2% decided |
| 13 and 16, while profiled | 700,000 | 99.3% decided, p50 71 ms; the generator was up to 1.5 s behind |

Three quarters of the generator's time is the kernel's, for 2.4 sends and a receive for each decision. On loopback a sender also pays for
delivery. An older, simpler generator did get 999,933 a second decided, at p99.9 154 ms; it did not repeat asks or run the boxes' own code.

Overload feeds itself. Late answers bring repeated asks, which take more slots, and with few slots free each ask looks at up to 192
holders. In one such collapse on the Xeon, sampling was 42% of the scheduler's CPU, against 3% on the EPYC at 700,000 a second.

## Details, as of 0.6.0

Each core runs on one event loop. An exception that escapes a core stops the process with status 70.

On Linux, datagrams move in batches of 32, a burst passes through the kernel as one (from Linux 4.18), and sockets ask for [32 MiB of buffer](../docs/sizing.md) each way.
Elsewhere a punch's first datagram cannot be kept short, so it may fail towards a bare Linux router.

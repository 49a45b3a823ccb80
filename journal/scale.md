# Running the schedulers at full scale

**Problem.** Lanternfly's peak is about ten million datagrams a second, and the test machines' traffic goes through tunnels in user
space. The current figures are in [the manual](0.2.0/scale.md).

## What a machine carries

A C echo of 150-byte datagrams between pairs of machines, 3 s at each rate:

| Cores | Highest rate with p99.9 under 10 ms | Most that got through | Cores used at 80,000 a second |
|---|---|---|---|
| 2 | 80,000 | 168,000 | 1.0 to 1.2 |
| 4 | 120,000 | 227,000 | 1.0 to 1.1 |
| 8 | 160,000 | 213,000 | 1.0 to 1.3 |

Larger machines carry little more, so a region needs many small ones, and a lease's box is usually on another generator than its viewer.

## Checking a lease whose box is elsewhere

| Option | Outcome |
|---|---|
| One generator for each region | A region sends over 300,000 datagrams a second, which no machine here carries. |
| Record a sample of leases, and check afterwards | Needs agreed clocks, and the box must still hear of the lease to report it spent. |
| Hand each lease to its box's host | Built. The box frees the slot before it tells the shard, so the order is causal and needs no clock. It adds one datagram for every 29 leases or fewer. |

Hosts keep to a timetable by their calendars. The drill's rendezvous is not used, since latency is measured on one clock and nothing else has to agree closely.

## The other runs

All have 777,780 boxes and 152,778 requests a second for each region, and a kill, unless they say otherwise. Columns are as in the manual.

| Run | Regions x schedulers | Decided a second | Scheduler cores | p50 | p99.9 | p99.9 after the kill | Undecided | Generator p99.9 | Busiest machines |
|---|---|---|---|---|---|---|---|---|---|
| G1 in the scheduler | 1 x 6 | 152,777 | 1.6 | 3.0 | 55.9 | 59.7 | 0 | 3.4 | 51%, 40% |
| Shenandoah, as in all below | 1 x 6 | 152,777 | 1.8 | 3.3 | 24.8 | 25.3 | 0 | 3.8 | 49%, 42% |
| 1.4 million boxes, 10 s | 1 x 6 | 275,000 | 2.8 | 3.5 | 19.9 | no kill | 0 | 3.0 | 54%, 49% |
| Viewers without back-off | 1 x 4 | 66,237 | 2.8 | undecided | undecided | undecided | 4,759,727 | 18.3 | 59%, 69% |
| With it; 3 grants counted as wrong | 1 x 4 | 148,249 | 2.3 | 15.0 | undecided | undecided | 249,079 | 14.0 | 65%, 48% |
| With that check mended | 1 x 4 | 144,894 | 2.3 | 28.7 | undecided | undecided | 433,617 | 8.3 | 66%, 49% |
| Other, slower machines | 4 x 6 | 609,786 | 10.1 | 3.6 | undecided | undecided | 72,890 | 9.8 | 66%, 57% |
| Heap touched beforehand, machines C | 1 x 8 | 152,777 | 2.6 | 3.9 | 134 | 137 | 0 | 4.1 | 51%, 51% |
| Heap touched beforehand, machines D | 1 x 8 | 152,777 | 2.5 | 4.5 | 90.0 | 91.5 | 0 | 8.2 | 47%, 59% |

## What went wrong

- **The successor stopped for the collector.** Nearly all that a shard allocates while boxes join survives, so G1 paused it for 20 to 90 ms
  about once a second. The scheduler now uses Shenandoah.
- **Six schedulers a region seemed enough** after one good run. On slower machines the same shape collapsed, and eight did too in four of eighteen runs.
  The shard's own core was the limit: its socket dropped datagrams while the machine was two thirds busy.
- **Page faults were a wrong guess.** Touching the heap beforehand gave 137 and 91 ms, against 66 and 617 on the same machines.
- **The later build's worse figures were first put down to the machines.** Running both builds on the same ones showed that the build matters too.
  There was no time left to find which change.
- **Three grants were counted as wrong** by a [fault in the check](load-generator.md#what-it-got-wrong).

On one machine, with four shards on loopback, earlier kills gave p99.9 of 83 and 109 ms at 180,000 a second and 178 ms at 250,000, all
under G1. Two more left 5% and 62% undecided; in both the generator itself fell seconds behind, once because a build shared its cores.

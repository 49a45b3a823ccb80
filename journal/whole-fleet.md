# The whole fleet's servers

## Questions for a cluster, written before the runs

On one machine, three schedulers with half a region's load took 1.7 cores, and their generator three more. The fleet is 36 times that, so one machine cannot say:

1. Do one region's three schedulers, each on a machine of its own, answer within 30 ms through a kill? How many machines does its load need?
2. With 18 regions, do control and one origin keep up with all schedulers, and the ledger with all receipts? What do the schedulers cost in all?
3. After every scheduler restarts at once, when is service back?

## The runs

`bench placement --mix homes --hosts`, on builds of 0.7.0, one run each. Machines are virtual, and their traffic passes a tunnel that uses their own cores and loses what it cannot carry. Up to 45% of a scheduler's machine was stolen.
A third of each region's schedulers are killed during the scored time, and all are restarted after it. The receipts are one for each request, from accounts of their own: as many as the boxes, but not the same. The three runs took about 120 core-hours.

| | One region | One region, with porters | The fleet, with shared sound too |
|---|--:|--:|--:|
| Machines for schedulers + load + ledger and its load | 3 + 2 + 4 | 6 + 5 | 54 + 72 + 60 |
| Boxes | 777,784 | 777,780 | 14,000,112 |
| Requests a second: offered, decided | 152,778; 70,195 | 152,778; 152,346 | 2,750,000; 2,747,716 |
| Scheduler cores (the mark is 16 for the fleet) | 2.2 | 2.5 | **34.7** |
| Median ask, and p99, ms | Undecided | 10; undecided | 11; 240 |
| p99.9 before the kill (the mark is 30) | | | **210** |
| The generator's own p99.9 | 144 | 60 | 98 |
| Undecided after the kill (the mark is 0) | 1,793,062 | 12,953 | **113,295** of 96 million |
| Grants counted as wrong | 11 | 0 | **250**, of over 95 million |
| After the restart: the most undecided | 96% | 73%, with slow asks | 42% |
| Back within a thousandth after, s | Never | Not in 70 | **88** |
| Half the boxes had rejoined after, s | 47, of 60% | 34 | 31 |
| Ledger: cores; median and p99, ms | 1.2; 39, 150 | | 21.4; 23, 1,182 |
| Wrong balances or verdicts | 0 | | **0**, of 385 million receipts |

Control's three replicas and the origin kept 15% of eight cores busy, so nothing that the fleet shares was near a limit.

## What they showed

**A region that falls behind stays behind.** The first run collapsed before its kill: 530,000 asks a second, where 30,000 are needed. A request without sources asks three times for each of its pools, every 4 s. A shard sheds those for a microsecond each,
but the tunnel in front of it cannot, and loses boxes' joins with them. The generator does not pause as a home does when its shards are behind, so this overstates what real homes would send. By how much was not measured.

**A shelf's two shards can share a site.** With six schedulers, a third is two, and a fifteenth of the shelves had both of their shards among them. Half of the boxes that had moved by the end took over 45 s.
That probably made the second run's undecided requests, and is a known issue. Choosing the second shard by site would move a fifth of the second copies, and homes of 0.6.0 would look for them in the old place. It was not built. The fleet ran with three schedulers a region.

**Four fifths of the fleet's undecided requests were in one region,** the only one whose schedulers' sockets overflowed. The median region had 270, and the best 9. None had 0.

**The wrong grants are all of one kind:** a relay was named, and its box was not seen to get the order. Shards name a relay before it has confirmed. The check excuses one for each datagram that the generator's own socket dropped, and cannot see what a tunnel loses.
So lost orders are the likely cause, but that is not shown. None of these builds' runs on one machine had any.

**Schedulers cost 12.6 µs a request,** against 7.5 to 11.6 for one shard on one quiet machine. Over a third is the kernel. Over a quarter of the asks were repeats: each viewer finds out for itself that a shard is dead, and the tunnels' delays pass for losses.
Even at the best single figure the fleet would need 21 cores, so the mark needs [cheaper requests](placement-speed.md#with-sound-and-look-ups-in-070), and not only better machines.

**For 25 s after the restart, undecided requests rose as fast as pools run out.** So hardly any new run was placed in that time. On one busy machine, with a fifteenth of a region, that lasted 14 s, and 99.7% were decided again by 16 s.
Whether the time goes to starting, to compiling under load or to lost joins was not recorded. The tail is boxes: 0.6% had still not rejoined after 90 s. An undecided request is not a refused one, since real homes hold 32 s ahead and may turn to an origin; no drill of this size says how many would be.

## Questions for a second cluster, written before the run

One machine reproduced the wrong grants and the slow restart, and there are changes for [the one](lost-orders.md) and [the other](scheduler-restarts.md). It cannot say:

1. Is any grant wrong among 95 million, over tunnels that lose datagrams?
2. With 54 schedulers starting at once, each with 260,000 boxes, where does the time go, and when is service back?
3. Does any request stay undecided after the kill, in the worst of 18 regions, now that boxes move while the survivors are busiest?

The ledger's 60 machines are left out, since its code is unchanged and no question is about it. The generator has changed too, so two more regions run it against schedulers without the fixes.

## The second run

One run, on 142 machines, for 79 core-hours. Socket buffers were raised from 4 MiB to the manual's 32; whether the first run had that was not recorded. The two small regions had a control and an origin of their own, and printed a trace.
**The fleet's build had a change that this run made us take out:** viewers sent a dead shard's boxes to the survivors. Another, for the restart, [went later](scheduler-restarts.md#calling-no-boxes-while-behind). So for the kill, the two regions are nearer to the release. The release itself has not run at this size.

| | 18 regions, with the changes | 2 regions, without |
|---|--:|--:|
| Boxes | 14,000,112 | 1,555,568 |
| Scheduler cores, as for 18 regions (the mark is 16) | **36.9** | **30.9** |
| Median ask; p99.9 before the kill, ms (the mark is 30) | 8; **70** | 9; **98** |
| The generator's own p99.9 | 39 | 43 |
| p99.9 after the kill | Over 1% of asks undecided | 186 |
| Undecided after the kill (the mark is 0) | **156,004** of 96 million | **300** of 10.7 million |
| Pools without sources when needed | 59,579 | 62 |
| Median move of a dead shard's boxes, s | 19 | 47 |
| Wrong grants | **0**, of over 92 million | 1, of over 10 million |
| After the restart: the most undecided | 38% | 30% |
| Back within a thousandth after, s | 13 regions: 36 to 69. **Five were not at 70,** when the run ended with 11% undecided. | 37; 48 |
| Half the boxes had rejoined after, s | 30 | 22 |

1. No grant was wrong.
2. The restart is [not solved](scheduler-restarts.md#after-all-restart). Schedulers' machines collapse under the datagrams of their homes, and the worst region was at 91% undecided and rising after 60 s.
3. [Moving boxes sooner made the kill worse](scheduler-restarts.md#after-a-third-die).

Nothing was done about a shelf's two shards at one site, the stall of 190 ms, or the cost of a request.

## Questions for a third cluster, written before the runs

On one machine the stall is mended, and a shard's work is cheaper. One region on eight machines comes first, as often as needed, and then all 18 once.

1. How much of a slow ask is the scheduler's, and how much the generator's and the tunnel's? Is p99.9 within 30 ms, before and through the kill?
2. What do the schedulers cost now?
3. Is every region back within 40 s of a restart, now that unanswered homes send less?

After the run of all 18, whose slowest schedulers' machines were full for a minute after the restart:

4. With the eight cores that the manual advises, are six regions all back within 40 s?

## The third run

d9f48669, on 127 machines, for 63 core-hours. Four single regions before it took 12 more, and found [that joins shut out asks](playing-before-joining.md). Each column is one run, without a ledger, and with 32 MiB socket buffers.
The generator now repeats a first ask as soon as a home does, which can lower the figures after the kill.

| | Second run | 18 regions | Six regions, schedulers of eight cores |
|---|--:|--:|--:|
| Scheduler cores, as for 18 regions (the mark is 16) | **36.9** | **24.7** | **24.1** |
| Median ask; p99.9 before the kill, ms (the mark is 30) | 8; **70** | 7; **81** | 9; **223** |
| The generator's own p99.9; a first ask's round trip; a scheduler's own time, under | 39 | 54; 87; 50 | 123; 397; 300 |
| p99.9 after the kill, ms | Undecided | **2,006** | Undecided |
| Undecided after the kill (the mark is 0) | **156,004** of 96 million | **5,288** of 96 million | **19,110** of 32 million |
| Grants counted as wrong | 0 | **2** | 0 |
| After the restart: the most undecided | 38% | 21% | 7% |
| Regions back within a thousandth, s (the mark is 40) | 13 in 36 to 69; **five not at 70** | 11 in 23 to 39; **six in 41 to 62; one not at 90** | Five in 11 to 13; **one in 52** |
| Half the boxes had rejoined after, s | 30 | 33 | 16 |

The machines were poor that evening, so here are the 18 regions by the most that the hypervisor took from any of a region's seven machines while it was scored.

| Stolen, % | Regions | p99.9 before the kill, ms | After it | The generator's own | A scheduler's own, under | Undecided |
|---|--:|--:|--:|--:|--:|--:|
| 4 to 14 | 6 | 16, 16, 22, 23, 26, **53** | 52 to 2,004 | 9 to 44 | 15 to 30 | 445 |
| 18 to 33 | 8 | 20 to 105 | 45 to 2,019 | 16 to 60 | 15 to 100 | 694 |
| 47 to 58 | 4 | 44 to 132 | 110 to undecided | 13 to 109 | 50 to 100 | 4,157 |

Every one of the six regions had a machine with 22 to 61% stolen. The slow one's was at 59%, and had all but 384 of the undecided.

1. **Before the kill, the tail is mostly the machines'.** Five of the six soundest regions are within the mark. A scheduler's own time there is under 15 to 30 ms, of which up to 5 is its pause between reads.
   **Through the kill no region meets it,** though one on a quiet machine of 32 cores does, at 22 and 25 ms. A home that has not heard of the death must first wait out the dead shard, which takes three round trips or 13 ms, and then a round trip more.
   On four cores the survivors also shed asks in bursts, and a home whose repeat is shed waits 2 s for its allowance. That is where the 2,000 ms come from, by the code.
2. **A request costs 9.0 µs,** for 13.4. A third is the kernel's. [What stands in the way](shard-misses.md#what-stands-in-the-way) of 5.8 is datagrams: the kernel alone takes 3.
3. **On four cores, not every region is back in 40 s.** Schedulers first answer after 7 or 8 s, since the flood, the tunnel and the compilers share those cores with the start. In the region that was not back a request cost the most, and it was at 0.3% and falling.
4. **On eight, they answer within 4 s, and are back in 11 to 13,** but for the region whose machine was mostly stolen.

**The two wrong grants are not traced.** They were in the two regions that came back last. The count also takes in grants on a relay that was not seen to get its order, and the run could not tell those apart after the restart, where tunnels lose datagrams. It now can.
On one shard, with a fifth of its datagrams lost or late, none of 17 million grants named a box without the shelf, and lost replies gave unordered grants on old and new code alike. So lost orders are likely. Boxes that stray between shards are not ruled out.

**The generator is gentler than real homes in places,** as a second reader found. It never repeats a failed poll, where 106 real homes opened 1,454 connections in the 10 s after a restart. It sends no knocks, and its relays stop after three asks. So these restarts are a lower bound, and no drill of real homes has had one at this size.

## A question for one more run of all 18

Two wrong grants in a whole fleet are too rare for fewer regions to show. With unordered grants now counted through the restart: are the wrong ones of that kind? It is also a second sample of the machines.

It ran 81411a91, whose schedulers differ little, on as many machines, for 64 core-hours. **It was worse in nearly every figure.** The hypervisor took over half of a machine in five regions, against three.

| | The run before | This one |
|---|--:|--:|
| Scheduler cores | 24.7 | 26.1 |
| p99.9 before the kill, ms: all, and the three soundest regions | 81; 16, 22, 16 | 190; 14, 29, 29 |
| Undecided after the kill | 5,288 | 61,373, of which four of those five regions had 99% |
| Wrong grants; of those, on a relay that was not seen to get its order | 2; not counted | 1; 1 |
| After the restart: the most undecided | 21% | 25% |
| Regions back within 40 s; the last, s | 11; not at 90 | 6; 76 |

So this run's one wrong grant was a lost order, and no box was named for a shelf that it lacks. The earlier two cannot be told apart now. A shard names a relay before that has confirmed, so a viewer can still be sent to one that has nothing.

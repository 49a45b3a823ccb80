# The stall of 190 to 280 ms, and what a scheduler spends outside its shards

**Problem.** At 80,000 requests a second, most runs had a p99.9 of 190 to 280 ms or left asks without boxes, and the fleet's was 70 to 210. [The last guess](standing-queues.md) was the first touch of fresh heap.
Nothing could say whether a slow ask was the scheduler's doing, the generator's or a tunnel's.

## Whose part

Each datagram now comes with the kernel's stamp, and a shard counts how long it took until its batch's answers were sent (`scheduler_datagrams_served_total`). The stamp also replaces a system call for each full batch.
The benchmark prints those counts beside the generator's lateness, each first ask's round trip, and how long shards waited for a core.

The first run with it had 0.3% of datagrams over 50 ms and none over 100. So no stall lasts 190 ms. **A shorter one makes the shard shed an ask and its repeat, and the third waits 150 ms, or 2 s for its allowance.**
An ask that is still waiting half a second after the trial counts as without boxes. No answer in those runs was short.

## The stall

We sampled the shard's thread every millisecond, and listed the longest stretches in one kind of work. The longest was 68 ms in `HashMap.resize`, under `Diaries.put`; the next busy one was 12.
That map has an entry for each home that reports its viewing, and doubles at 98,304. At 80,000 requests a second it gets there after about 70 s, and the benchmark scores from 65 to 75. At 30,000 it does not get there within a run.
By arithmetic, each of the fleet's schedulers passed it within its scored time too. All of a scheduler's shards share the lock.

The log of collections and safepoints had nothing in the scored time.

| Option | Outcome |
|---|---|
| Size the map at the start | Ends the rehash. But `explain` copies the whole map under the same lock, and control's count copies the window every 2 s. |
| **A shard leaves a sample in a tray, and another thread files 256 at a time** | Kept. Readers empty the tray first, so they see all that was heard. In the next profile the longest stretch was 11 ms, in a tick. |
| The table of reports' numbers, which rehashed in one piece too | It is a `HomeTable` now, which grows in parts. A report's answer depends on it, so it stays on the shard's thread. |
| Shed behind a queue of 25 ms, not 10 | Not kept. Two pairs of runs on busy cores left 11,359 against 6,266 first asks unanswered, and 3,454 against 6,437. |

## Fresh heap

It was not the stall, but it is a cost. The heap is a quarter of the machine, so a run never reuses a page. On a virtual machine that has just started, the kernel's time was 47 ms a second higher than in the next two runs, for nine huge pages a second: 5 ms a page.
Twenty times as many datagrams took over 8 ms. So there, 100 bytes of garbage a request cost 0.25 µs.

Generational Shenandoah with a young collection every 4 s did reuse its pages. But each took 350 ms of CPU, a tenth of the whole, and was not kept. We made less garbage instead.

## Small pointers

A class archive would not map, and the JVM's log said why: **compressed pointers were off.** Given `InitialRAMPercentage`, it prefers the percentage to them once a quarter of the machine passes 30 GB. Every figure from a machine of 128 GB had that, and none from a smaller one.
`-XX:+UseCompressedOops` makes it cap the heap instead. That was not timed alone.

## Unpinned

On a quiet machine of 32 cores, three runs at 30,000 a second made 82,000, 103,000 and 88,000 requests a CPU-second, with a p99.9 of 13, 8 and 8 ms. The shard's thread changed cores two to four times a second, so it is not that.
The first had the fresh machine's pages, and the third waited 35 s for the host's processors. The p99.9 of 2 s did not recur; by its length, it was an ask's allowance after shedding.

## Polls, reports and words

Shares of the process's CPU, from one profile each at 80,000 a second on busy cores.

| | Before | After the first two rows below |
|---|--:|--:|
| Polls, look-ups and reports on the shard's thread | 9.6% | 6.7% |
| Filing samples and counting cohorts, on other threads | 2.0% | 1.6% |
| Bytes allocated a request, with the shard's | 738 | 490 |

| Change | Why |
|---|---|
| A network's vote is worked out once for all its cohorts, and added up in place | Counting was a fifth of all garbage |
| A look-up compares places by their bits, and a reply is copied once | It built six hash sets, and copied its reply three times |
| `Voices` keeps a count for each network's topics | Each beat from a sampled network counted that network's homes, under a lock. Where all homes share a network, as behind a carrier's NAT or on our clusters, that is every beat. |
| A large fleet's scheduler gives a tally with one report in 32, not 400 a second | 2% of CPU, for two passes of JSON each. About 30 ms of reports can now die with it uncounted, where it was 2.5. Fleets under 400 reports a second are as before. |

## What is left

The kernel is about a third: 6 µs for each datagram sent, of which half is loopback's delivery, and 1.4 for each received. Calls are already batched by 32, and each datagram has another address, so only fewer datagrams would help.
Compilers are 5 to 9% of a scored time that begins 90 s after the start. Most of that is the shard's code, compiled again after a branch that had never been taken.

## Old against new

`d2a98ef7` and `d9f48669` ran side by side at both rates, on six or seven cores each of one machine, with opentracker beside them. The later build has the shard's changes too. No grant was wrong.
The machine waited 43, 740 and 845 s for its host's processors, so **only the first round says much about latency.**

| | Thousands per CPU-second | Undecided | p99.9 in the first round, ms | Bytes allocated a request |
|---|---|---|---|--:|
| Old, 30,000 a second | 72; 57; 67 | 0; 1,176; 282 | 15 | 830 |
| New | 83; 74; 75 | 0; 485; 214 | 19 | 322 |
| Old, 80,000 | 76; 16; 54 | 63,246; 671,358; 372,351 | Undecided | 1,040 |
| New | 112; 14; 111 | 376; 688,787; 5,324 | Undecided | 299 |
| opentracker, 2 peers; 30 | 114; 105; 113 and 107; 84; 92 | | | |

The generator was seconds late in all runs at 80,000 but the new build's first. In that one no datagram took the scheduler 50 ms, and it still shed 5,316 asks. **So the stall is gone, and that rate is not held.**
The gain at 30,000 is 11 to 30%, and the new build makes 0.66 to 0.73 of opentracker's replies, against a mark of 2.

A whole region on a quiet machine did better: 131,000 and 143,000 for a build of an hour before, against 109,000 and 123,000 beside it. After a third of its schedulers were killed, p99.9 was 25 and 22 ms, against 102 and 22.

# Overload

## The problem

On a thousand one-core machines, 58% of requests were refused for the whole run, at 6.5 asks a request. 15 million leases were stale
when their box saw them, 7,096 named a segment that the box did not hold, and 1,442 requests ended late. The simulator showed none of
it, since its processors and datagram paths are never busy. The present figures are in `docs/drills.md`.

## Three ways to see it again

| Rig | Costs | Shows |
|---|---|---|
| `Evening` and `Bottleneck` in the tests: the real cores behind one queue, with a sketch of TCP | Half a second a run | Feedback loops. The old cores refused 87 to 99% at only 1.2 times capacity, and some runs stayed collapsed with 40% to spare. |
| `tools/starve`: a drill whose homes share their core with busy loops | Three minutes | What the runtime does when it is late |
| 24 one-core machines with 700 viewers each | 4 core-hours a pair of runs | The same signature as the thousand: 99.9% busy, a fleet process with 0.29 of the core, 9 asks a request, stale and unheld leases |

We did not give the simulator a model of processors. Its transfers are fluid and have no packets to charge for, and the largest fault
below was in a library, where no model would have had it.

## What was wrong

**The listener took one connection for each turn of its loop.** We had raised Netty's limit from 16 to 4,096 and believed that settled.
But its epoll transport stops when the last "read" differs from the size attempted, and for an accept those are the new descriptor's
number and 1. A turn of 25 ms therefore meant 40 connections a second, the rest expired in the kernel's queue, and every source
looked silent while timers and asks looked nearly healthy. It came to light because the first new viewer cured the model and did nothing for
the starved drill, where 15,000 leases were still stale. The origin had the same fault.

**Retries fed the queue.** The listener's fix alone still refused over 90% on a fifth of a core.

**Roll calls never stopped.** Each shard called all its boxes 1.2 times a second. They now have a budget of four calls a box and one more
every 20 s, which a real collapse does not use up, since it leaves fewer boxes to call each time.

**Relays multiplied**, to 4,600 a shard, because doubted or slandered relays do not count as supply. No limit was needed once viewers
stopped blaming sources in congestion: 2,104 against 9,325 in the same drill.

**The unheld segments were relays'.** Only 8 shelves were evicted in the whole run, a box is forgotten only after 600 s, and a wrapped
generation could only bring back a box's own shelves. With 40% loss the simulator gave 16 such leases with a live stream, and none
without. A relay dropped segments as its run moved on, and all of them after 10 s without orders, while the shard believed its last list
for ever. No wrong byte was served, since the box turns the lease away. Now the same run has none: a shard believes a list for 6.5 s, and the relay keeps what it
listed until that and a lease have passed. It can still happen when a cache has no room for three more segments, or a disk loses one.

**The deadline's margin was a guess at the backlog.** Widening it with measured lateness broke again at 1,100 viewers a machine, 4 s into the
run, and with a twentieth of a core. Bounding a turn would not help, because the timer would still queue behind earlier ones. The last timer
of a request now runs ahead of the backlog, between any two tasks. It held with ordinary timers 3.3 s late. What remains is a thread that
gets no processor at all for 320 ms.

## Who should notice congestion

| Signal | Why, or why not |
|---|---|
| A viewer's failing sources | A region that loses its boxes looks the same, and needs every retry. |
| Lost asks | Loss need not come from load, and a dead scheduler looks the same. Tried, and dropping it changed nothing in the model. |
| Answers later than the path's shortest | **Chosen for viewers.** Asks need no box, and the storms never delay them. |
| The share of a shard's leases that end badly | **Chosen for shards**, because with only the way between homes congested the new viewers still refused 76 to 100%. |

Refused, in percent, in the model with a queue of 250 ms, from 12 s after the squeeze begins:

| Demand over capacity | 1.2 | 2 | 3 | 5 | Refused 4 to 8 s after relief, at 5 |
|---|--:|--:|--:|--:|--:|
| Before | 96 | 99 | 99 | 100 | 0, but 33 to 69 after 20 s at the lesser overloads |
| Lower rungs after a bad request, then skip requests blindly | 2 | 20 | 39 | 68 | 49 |
| Skip only at the lowest rung, and only if the first answer is late | 4 | 12 | 22 | 68 | 0 |
| Also lower the request whose answer is late: **chosen** | 0 | 1 | 10 | 65 | 0 |
| Only transfers congested, without the shard's part | 90 | 98 | 98 | 100 | 25 |
| The same with it | 3 | 9 | 30 | 60 | 0 |

The lowest rung costs about a third of the top one there, so at 5 times nothing could refuse much less than half.

## Wrong guesses

**That racing a slow source must stop in congestion.** It saved nothing in the model or the drill, and 3% of requests after a cold start
were refused, since 3% of boxes are slow.

**That any late answer is a queue.** A paused scheduler answers seconds late when it wakes, and one stall of a machine delays several
answers. In `every-fault` these gave 918 and then 276 downgrades per 100,000. An answer now does not count if a far quicker one came meanwhile, and
a queue must stand for a second.

**That a standing queue is reason enough.** On 99 busy machines, viewers lowered 13,778 per 100,000 and gave up 21,000 requests, for queues that a 4 s
deadline could bear. A queue under 300 ms now counts only once a request has lost a source or ended close to its deadline, and only such trouble leads to
giving up. On another 99 machines that gave 10,243 and 4,800, with as many refused in all (300 against 309). On a third of a core, downgrades fell from
6,903 to 308. In the model's row above, the price is 0, 11, 15 and 73% refused.

**That a shard may act when half its leases fail for 3 s.** Far homes that have just started, with a fifth of pairs unreachable, fail that often,
and their refusals rose from 129 to 2,183 per 100,000. The shard now adds up the excess over 52%, so that total failure takes 5 s to count
and partial failure longer.

## The machines, or a regression?

`three-storms-large` was clean before this work and then refused 309 and 300 per 100,000. We ran `cf6839d` once more, with 4 cores for each scheduler in
place of 2, and 7 for each home machine in place of 4. It refused 1.5 and downgraded 6,497, against the simulator's 0.61 and 6,320, and viewers gave up 9
requests where they had given up 4,800. So holding back does little harm when there are cores to spare. A home machine then used about 3.3 cores on
average and 4.9 at its peak, and a scheduler's 2.5 at its peak (medians), which the smaller machines did not have.

That leaves open whether the older build would have done better on the machines that saturated. Telling needs both builds on the same machines, and there was
machine time for only one run. The receipts of the two misses also showed that their partition had come over 30 s late, after the last request.

## Again, with runs

The sections above describe the cores of 0.2.0. Those that grant runs began without either part, and the same model refused 22 to 100% at 1.2
times capacity and 91 to 100% beyond. Now only viewers hold back (`Restraint`), since a shard no longer hears how most transfers end. The model
has lost its TCP handshake, as the path has. Refused, in percent, from 12 s after the squeeze begins:

| Demand over capacity | 1.2 | 2 | 3 |
|---|--:|--:|--:|
| A queue of 50 ms | 10 | 21 | 43 |
| 250 ms | 6 | 9 | 9 |
| 2 s | 10 | 27 | 51 |
| 250 ms, for transfers only | 9 | | 21 |

| Tried | Result |
|---|---|
| Lower rungs and patience alone | Behind the 2 s queue, still 100% refused. Boxes gave up on each shard in turn, and their greetings and joins were a third of the load. They now wait twice the round trip that they last measured. |
| Counting slow boxes as a sign | A quarter-size `uplink-slump` refused 657 per 100,000 in place of 308, since slow boxes need hedging. Counting only boxes that fall silent gives 289. |
| Hedging while holding back | 2.3 to 2.9 asks a request at three times capacity, and up to 67% refused. |
| Acting on the first request whose boxes stall | The first 12 s at 1.2 times refused 21 to 30% in place of 55 to 72%, but one unlucky request lowered a viewer on a clear path. Without a queue in its asks, a viewer waits for a second. |

No request is given up on purpose any more, so a link too small for the lowest rung is shared by chance.

## Still weak in 0.2.0

- On 99 machines that a region's collapse saturated, `three-storms-large` refused 300 per 100,000, where the simulator refuses 0.6 and larger machines 1.5.
- A viewer needs one troubled request before it holds back, so the first seconds of an overload are worse than they could be.
- Homes react together, so the load swings. At 1.2 times capacity 70 to 80% of requests are lowered, and the link is about 70% used.
- A queue too short to count, with heavy loss, is noticed only through failed requests. When the threshold was 100 ms and the queue just
  under it, 10 to 13% were refused at up to twice capacity.
- When asks and renewals alone fill the link, nothing is served: 100% refused at 5 times capacity with a 2 s queue.
- A shard does not lower live rungs, and its part has been tried only in the model.
- Backing off unanswered asks costs where loss is extreme but harmless to transfers. At 40% loss in the simulator, refusals rose from 481 to
  1,554 per 100,000.

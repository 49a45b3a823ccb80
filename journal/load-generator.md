# A load generator that does not measure itself

**Problem.** The first placement generator gave p99.9 of 13 to 20 ms on one thread, and lost requests in bursts. It ran a Netty
timer for each turn, read sockets in rotation, made an object for each lease under G1, and ended 16 ms of leases at once.
Nothing in its result said whose stall a slow answer was. It also had its own copy of a box's renewal rules, and no failover.

## Options

| Option | Outcome |
|---|---|
| Wait in epoll | Rejected. On loopback the scheduler would pay to wake the generator, which the baselines do not. |
| One `poll` with no timeout over a thread's sockets | Built. It costs about 0.1 µs a socket each turn, which is over half of a thread with 512 sockets and shrinks by itself as turns fill. |
| Boxes as rows in arrays, with a copy of the rules | Dropped. The rules changed three times in one day, and failover would have been a second copy. |
| The product's `Lending` for each box | Built, after making a pledge free of garbage. It is several objects a box, so a batch's boxes are fetched together first. |
| The product's whole viewer | Rejected: it allocates for each request. Its route, timer, pace and sense of congestion are used instead. |
| Slots as shared atomics, freed by the viewer | Replaced. A lease goes to its box's thread, which alone knows its term and slots. The same message serves across machines. |

With the new generator, one shard at 60,000 a second had p99.9 1.5 ms, of which the generator's own was at most 0.5. A thread
spends about 5.5 µs on a decision besides polling, and two carried 140,000 a second at 0.8 ms of their own. These are single runs on a
Xeon that was busy with other work. Three other runs there, before the last changes, had 5, 9 and 23 ms of the generator's own. One cause
was saturation; a slow reading at the window's edge and a branch first taken there were removed on suspicion, without a measured gain.

## The steady state

The scheduler seemed to allocate about 50 bytes a decision with four shards or more. A viewer reaches each shard only every
few requests, so `AskGuard` was still growing. With every viewer introduced to every shard beforehand, four shards went from 35.7
bytes a decision to 1.7, and from 716 to 825 bytes a box. The memory is real: it grows with viewers times shards.

## What it got wrong

- **Harsher retries than real viewers'.** Without the product's back-off, an overloaded region left 57% of requests undecided; with
  it, 3 to 5%.
- **Three right grants counted as wrong.** A box held a slot for the whole upload, although the viewer's next ask had given the lease
  up. That takes an answer some 0.3 s late. The cause was worked out, not recorded; after the fix no run, however overloaded, had any.
- **Hedge timers without a history.** A viewer's first answer, often from cold code, ruled its timer for the whole trial. Timers now
  start from the thread's usual round trip. No run showed a gain from this, and it is one of three changes after which
  [the figures on many machines](0.2.0/scale.md#results) were worse.

## On runs

Viewers start inside runs that were never granted, so asks come at their usual rate at once and a trial waits 64 s for real ones. Asking for all
first runs together would have been sixteen times the load. What becomes of a run is drawn when it is granted, so the box can be told the earliest end of
its booking in one message, and a late message can only hide an excess, never invent one. The overload first took runs away from viewers whose extra ask
went unanswered, and so never ended; those runs now go on.

## Details, as of 0.6.0

| Mix | The scheduler gets |
|---|---|
| `full` | Five boxes for each request a second, all with public addresses: 0.07 asks a request, each for five to seven boxes, with reviews, beats and rejoins. |
| `homes` | The same behind routers, with notices, top-ups and copies, and a fifth of the viewers on a live stream through relays. Each live request brings 0.01 probes for the edge and 0.05 asks for the index's relays. Origins announce 200 other channels, in 0.016 datagrams a request. Each home polls the directory over HTTP every five minutes, on a new connection, and 11 in 14 then report what they have played. |

A decision is a request that has boxes for its segment, by its own ask or its pool's. Latency is each ask's, from
when it was due, repeats included; one that gets no boxes counts as 10 s. CPU is the whole scheduler process's. Boxes run the product's own
membership. Viewers repeat an overdue ask at the next shard, but never turn to the origin, another region or a lower rung. The
load runs for a run's length unscored, which `--cold` skips. `--overload` multiplies asks and beats for 10 s.

`wrong` counts grants and passes with a bad MAC, key or mint, and grants for another run, on a pair that cannot connect, or on a box that has another address or term,
neither shelves the run nor was told to carry it, has had that number before, or could take the grant too late. Each datagram that the generator dropped excuses one missing order; `unordered` counts them all.

Since 0.7.0, `homes` also has [separate sound, a live index's own pool and look-ups](placement-speed.md#with-sound-and-look-ups-in-070), and 0.02 probes for each live request. A request counts once all its pools have sources.
Boxes take each [porter](porters.md) that they are offered without lodging, and 1% of tips go back to the shard. A porter that is not open, or a veil that its box would not take, is `wrong`.

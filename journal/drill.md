# The drill

## Where to apply the world

A drill has to delay, drop and cut traffic without root and without netem, and the product must not know that it is in one.

| Option | Why not, or why |
|---|---|
| Namespaces and nftables | Needs root. One address per home would also need a socket per home, and a process has 20,000 descriptors. |
| A proxy in front of every server | A scheduler hands out the UDP address that it saw, so a proxy would become every box's address. |
| Decorators around the product's own seams | Chosen for homes, schedulers and origins: `Env`, `Dialer` and `Exchange` are wrapped, and the bytes still cross real sockets. |
| A relay for each directed pair of servers | Chosen for TCP between servers, through the replicas' dial list and the JDK's proxy setting. Replicas run as plain product commands. |

The homes' side shapes everything that touches a home, so a partition from boxes is one lookup in the fleet. The supervisor
tells its children about partitions through one small file, because a restarted child then needs no catching up.

## Hosts without a coordinator

Hosts can derive the layout and keys from the scenario, but two things cannot be derived. One is the clock: the record needs
a true bound on each host's error, and a wall clock does not come with one. The other is when all receipts have drained;
waiting the full 120 s every time would cost a hundred idle machines a minute and a half. One datagram to the first host,
five times a second, gives both. Every wait has a timeout, so a destroyed host delays the end and does not prevent it.

For `index = "leader"` every host asks the replicas itself. Asking at the moment of the kill would let a slow host see the
successor and kill that one too, so they all ask 0.7 s earlier.

## The first large run collapsed for 55 seconds

`calm` on one 8-core machine refused over 90% of requests from 0 to 45 s and then none from 60 s on. `nine-pm` did the same,
and again from 290 to 305 s. Four things were wrong, two in the harness and two in the product.

| Cause | Evidence | Change |
|---|---|---|
| Cold code: a fleet goes from 0 to 1,100 requests a second at time 0 | 208 of 223 timers that were over 100 ms late fell in the first 10 s | A fleet rehearses the transport on a socket of its own while the boxes wait out their term. |
| First touch of the heap in a virtual machine | Timers were 295 ms late on a machine that was 29% busy. With the heap touched beforehand, none was 100 ms late in the same 30 s. | `-XX:+AlwaysPreTouch` |
| Netty accepts 16 connections for each turn of the loop | 211,000 leases had expired by the time their box saw them. At 50 ms a turn, the limit is 320 a second against 560 arriving. | The listener's limit was raised. That did not work on Linux, as [overload.md](overload.md) tells. |
| Viewers retried silent sources without a budget, and shards distrusted every box at once | 10 to 20 asks for each request during the collapse | A retry budget and relative distrust in the cores |

The wrong guess was that compiling explained all the lateness. The rehearsal alone left timers 550 ms late, and it was a
lightly loaded machine with the same symptom that pointed at page faults. The simulator had shown none of this, since its
processors are never busy.

## What a request costs the harness

About 1.2 ms of a core for both ends, at any shrink: nearly half in the kernel, for a connection and some twenty paced
writes, and the largest part of the rest in signing and verifying the manifest. `calm` therefore needs 5.2 cores for its homes
however far it is shrunk. Remembering verified manifests would save a little, but then a viewer would skip a check that a real one
makes. Uplinks are paced in steps of 80 ms in place of the product's 20; much coarser steps would look like silence to a viewer.

## A hundred machines

The run itself needed no change. The one failure was in the record: the machine whose power was cut came back with the files
of its first supervisor empty, since they had never been synced, and the check refused them. For that run they were deleted
by hand before checking; they could have held no rows, as the host ran only a scheduler. A rejoining host now deletes them itself.

## A thousand machines: saturated

The question was how large an audience 936 one-core machines with 2,137 boxes each could carry. Two trials on seven such machines:

| Viewers on each | Busy | Refused |
|---|---|---|
| 728 | 95 to 100% | about a third |
| 343 | 52 to 74% | 2 of 50,796 |

The run used the second figure, and the machines were 99.7% busy. The wrong guess was that a machine's cost does not depend on
how many others it talks to. On seven machines a seventh of the transfers never leave the machine, and each has seven peers. In
the large run nearly all transfers were remote, each machine had 58 peers in its region, and once viewers began asking other regions it had
hundreds. A quarter of a core was too little headroom for a system whose retries raise the load when it is late: the same
feedback as in the first large run, damped by the retry budget but not removed.

It was also shorter than planned, 240 s against 450, because starting the machines and copying the program to them took
17 minutes of the machine time allowed.

The faults in the product that it showed, and their fixes, are in [overload.md](overload.md).

## A queue that the lag probe could not see

The test drill once refused 85% of its requests on two cores that other work was also using, with timers only 42 ms late at p99
and 19,000 sources reported silent. Segments over 128 KiB were generated on a pool, which on two cores has one thread and had no
limit on its queue. That is the likely cause, though the contention could not be reproduced to confirm it. The caller now
does the work when the pool is behind, and the default shrink aims at 30% of the cores in place of 40%.

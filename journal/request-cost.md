# What a request costs on real sockets

**Problem.** Drills filled their machines, and on a cluster the network cost more than our code. Nobody had counted the packets.
`load.json` now does. The scenarios here are cut down to 1,500 or 1,750 viewers with their boxes, on an EPYC virtual machine.

## Result

Milliseconds of the fleet's process for each request, from 30 to 57 s, with four drills side by side on an otherwise idle machine. Each is
the median of three runs, and their range. The later build also has other work, such as fewer asks.

| Scenario, `--shrink` | `db2ae04` | `70b7a48` | Packets, datagrams before | After |
|---|---|---|---|---|
| homes-calm, 64 | 7.6 (6.8 to 7.7) | 3.2 (2.9 to 3.3) | 166, 168 | 52, 35 |
| homes-calm, 256 | 7.2 (6.7 to 7.8) | 2.8 (2.4 to 2.8) | | 44, 14 |
| homes-hundred-light, 1024 | 9.4 (9.0 to 9.7) | 3.7 (3.4 to 3.9) | 109, 117 | 82, 13 |
| final-big, 256 | 10.7 (9.9 to 10.7) | 6.6 (5.5 to 7.0) | | 124, 22 |

The counts are from single runs on a crowded machine. Those before include the warm-up, and their machine was saturated. Much of
the gain is a spiral that no longer starts: homes-hundred-light had refused 79,670 in 100,000. It now refuses none and downgrades 2,608, where the simulator has 2,612.
final-big has 4,669 against 4,707.

## In the product

| Found | Change |
|---|---|
| Every burst was acknowledged. Under 3 Mbps a burst is one packet. | While only the household's limit holds a box back, one burst in eight asks, or one in about 32 packets. |
| Under a very low limit the manifest went in five packets, and content up to 300 ms apart, which viewers took for silence. | The manifest goes whole, and each upload has a packet every 80 ms. |
| Tickets were repeated after a fixed 120 ms. A late host sent each three times. | The wait follows how long sources have taken. |
| A holder pulled on a timer even while data came. | Only after a pause |
| A refused newcomer got a route, which paused the uplink to measure it. | Only an admitted one does. |
| Each try, even a refused one, took 23 KB for mending by parity. | That grows with the transfer. |

**The first rule for thinning was wrong:** "the throttle is above the limit". With a limit equal to the line, that switched the window off, the queue
reached 48 ms and the rate fell to nothing twice a second. The throttle must now be a fifth above the limit, with the queue under its target.

A real box gains less than a drill. Its 2 MB are 1,700 packets whatever we do, and one that fills its line is acknowledged as before.

## In the harness

A packet between homes must be delayed anyway, so it now waits for others to the same lane, and bears the time when it is due.
That makes three to six times fewer datagrams on one machine at `--shrink` 256 or more, and changes no count of packets. It gains less the more lanes there are.
The count of moving uploads scanned 64 entries for each packet, 5% of the CPU, and a close was put off by a timer, which cost a pull.

## Whose cost it is

Cores in homes-calm at `--shrink 64`, from one profile each on a crowded machine. What is left is flat, and looks like cache misses; checking signatures
is the largest piece, at about 6%.

| | Product | Sockets | Harness | Collector and compiler |
|---|---|---|---|---|
| Before | 0.70 | 0.25 | 0.60 | 0.70 |
| After | 0.38 | 0.10 | 0.29 | 0.20 |

## Tried, or not worth building

| Option | Why not |
|---|---|
| Resuming connections or keys | There is no handshake or key agreement to save. A grant is greeted once, and a lease's keys are two HKDFs at each end, 1% of the CPU. The ticket is already the request, and the proof the last acknowledgement. |
| A cipher object for each key | The JDK's GCM makes half of all garbage, but 1.1 KB a packet with the same key against 1.6 KB with another. |
| Another collector, with huge pages | In one crowded run each of homes-calm, ZGC took 0.36 cores, G1 0.63, Shenandoah 0.73 and generational Shenandoah 0.87. Parallel took 0.2, and paused for 42 ms at the median. |
| Simulating a village first, to compile the cores | 2,608 downgraded against 2,763, and no less CPU. The first 30 s still cost three or four times the steady rate. |
| Forgetting ended uploads in batches | 2% of a live drill. The different wake-ups put two congestion tests just past their limits, so those have little margin. |
| Fewer, larger packets in a shrunk drill | A viewer takes 150 ms without bytes for silence, so about 25 packets a request are the least. |
| Fewer `Have`s | They are 37 of final-big's 124 packets, and refused tickets 23. Holding back news of the lowest rung would hide it in just the storms where it matters, so it needs a search of worlds first. |

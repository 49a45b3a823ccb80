# An origin that is short of CPU

## The problem

`drill homes-collapse.toml --shrink 64` refused 14,755 requests in 100,000, where the simulator has 0.2. The origin's one thread was full,
and it went on admitting by the cap. Four things were wrong.

- **A backlog made every transfer dearer.** A piece was the burst divided by twice the number of transfers, waiting ones included. With 0.6 s of
  the cap waiting, a transfer of any size took 120 writes, each with an `ioctl` after it. So a little lateness fed itself.
- Nothing measured the machine. The backlog that the origin reported was arithmetic on the cap.
- Each transfer was a new connection, and on a real origin also a file read, a signature check and a SHA-256.
- There was one thread.

## What was built

| Question | Chosen | Not chosen |
|---|---|---|
| Threads | A loop on each core, with the core and the limiter behind locks | One reader and a pool of senders, which has a single queue but wakes a second thread for each transfer. Not built. |
| The cap among loops | One queue, paid in order. A paid piece counts as unsent until it has left the socket, so a stalled thread cannot cause a burst. | A share for each loop, which would serve the newest before the oldest on a small cap |
| A piece's size | The free room over twice the flows whose sockets hold bytes back | Over all flows, or all that are paid for; see below |
| Turning away | By the age and length of the queues for a core, the disk and the cap, before the ticket is authenticated, with an empty frame | A sealed refusal. Keeping 80% at three times overload needs a refusal to cost under a tenth of a transfer. |
| Telling shards | Lend 90% of what is being sent while 50 ms behind, then creep up | A new message. Shards already heed their shares. |
| The proof | None: an origin earns no credit | Keeping it, at one more read for each transfer |
| Checking files | Once, then kept in memory | Each time. A file that is not in memory costs about three times as much. |

## Figures

All runs shared a 32-core virtual machine with other work, at a load average of 15 to 125. Single figures move by a third.

| Run | Result |
|---|---|
| homes-collapse, with only the product changed, on the core that booked runs | 1.33 refused per 100,000, from 14,755; the origin took 0.2 of a core |
| The same twice more, on a machine so full that fleets refused thousands before the collapse | 10,378 and 18,326. In the second the origin shed nothing, and sent its whole cap while viewers were refused. |
| The same with pools, on as full a machine | 2,524, nearly all before the boxes left |
| `small-collapse.toml` on two cores, with booked runs | 63,738 before; 0 and 0 after, as in the simulator |
| The same with pools, where the simulator also has 0 | 5,013 on a saturated machine: viewers that began during a stall were refused for 24 s. Under 1,000 on eight cores. |
| Transfers per CPU-second, origin and nginx | 4,611 and 2,721; 4,860 and 3,443. Earlier builds had 1.1 to 1.6 times nginx. |
| Share of the best rate at three times overload | 0.87, 1.17, 0.85, 0.57, 0.92, 0.72. The best rate is found in the same noise, hence 1.17. A seventh run got almost no CPU, and is left out. |

## What failed, and wrong guesses

- **The age of the oldest request was not enough.** A freshly started origin on one core, not yet compiled, finished nothing for ten seconds: it let
  in 100 ms of a load thirty times its speed, and new connections waited where nothing counted them. Now a queue's length counts too, and so do
  connections. Such an origin still finishes almost nothing until it is compiled, but it tells the shards. The JDK's ciphers are compiled sooner.
- **The first repair had the old fault.** Pieces shrank with the flows that were paid for and not yet written, so one late tick cut the whole queue into
  crumbs. We blamed the busy machine through five runs that reached only 5,800 to 7,300 Mbps of 8,000.
- **Excusing all of a wait for the cap** hid ticks that were each a little late. They added up to a second, when viewers leave.
- **The first overload runs kept 33% and 67%.** A fifth of the origin's core went on waking the generator's threads, which loopback charges to
  the sender. In that mode the generator now reads every millisecond, unwoken. The comparison with nginx leaves the cost in, for both.
- Larger packets: AES-GCM for 200 KB took 37 µs in packets of 16 KiB and 33 µs in 32 KiB. Encrypting without a copy saved 4 µs. Neither was kept.
- Letting requests gather for 2 ms, and Shenandoah with huge pages, gained nothing that showed above the noise.
- Larger buffers made nginx slower (1,750 against 2,960 a CPU-second under `wrk`), so the benchmark leaves them alone. This kernel has no TLS of its own.

Twice nginx is out of reach here: half of the origin's CPU is the kernel's `send`, and half of that is allocating pages.

**Not measured:** readers on slow lines. Loopback takes a whole segment in one write. A thousand homes that each hold a piece get about 5 KB at a time
at 8 Gbps, since all unsent bytes must fit the burst, and each is polled every 2 ms.

## Ranks, cold files, and why the share varies

**Ranks.** Judged by age, the queue for a core let everyone in until it was late and then nobody, so a limit for each rank would have done little.
Now its length counts in full, at the rate at which it really moves, refusals included. Each level has its own limit, and the queue is served by age.
Serving by level was dropped: a low level starves, and its wait then turns all away.

**Cold files** cost three times nginx's, for a signature, SHA-256, fresh arrays and a place in memory. Checksums in an extended attribute, reused arrays and
keeping only what is read twice took 200 KB from 1,163 a CPU-second to 3,571, beside nginx's 3,488. A trailer would have changed the stored format, and
checking only after a viewer's complaint needs a new message. The scrub took 9% to 13% of the origin's CPU at 2,500 a second, and now uses the checksums too.
G1 with huge pages was no cheaper than ZGC, and paused for up to 329 ms. At 20 KB the origin is slower than nginx; it makes new keys for each transfer, but that was not profiled.

**The share of the best rate** still varies: 0.81, 0.74, 0.64, 0.94, 0.72 and 0.88, though the best rate is now found anew before each of four spells.
Single spells gave 0.38 to 1.36, and one build's best rate 2,582 to 4,726 a second. The core is busy throughout, and nothing is lost; what moves is a
transfer's cost. The kernel's zeroing of socket pages took from 7% to 34% of the profile. The first spell is usually the worst, and is when homes open more connections.
We guessed that prompt readers hand the pages back warm. Reading every 10 ms in place of every one gave 0.85, with spells of 0.69 to 1.09, so that was not kept.
The mean is near the mark, so a quiet host would not be enough: a refusal has to get cheaper.

**The small collapse did not catch the fault.** With turning away and the figure for shards both switched off, it refused nothing, since its origin keeps up.
With `write_ms = 7` the origin took up 2,896 tickets for 1,578 scored segments played; switched off, 21,239 for 960. That drill is now a test too.

**A segment that no origin has** got its 503 after 5.8 to 7.0 s, and now after 1.3. The viewer waited for another origin's pass after every miss, the gateway
went on asking in a shortage, and an origin that met a damaged chunk dropped the connection, which looks like being busy.

## A second try, which is not in this version

Profiles at 20 KB: ZGC's fresh small pages took 8%, and waking readers and the loop 15%. In overload, zeroing socket pages took 25% to 32%.
A refusal already comes before any cipher, and most of its cost is the kernel's `send` on its own socket, which cannot be batched.

Tried together: G1 with a young space of 16 to 128 MB and huge pages; a busy loop that sleeps out each millisecond; a scrub that wakes once a
megabyte; and a core's queue that shrinks to 100 to 280 places, by level, once it has stood for a while.

| Run | Before | With these |
|---|---|---|
| Share of the best rate, on an idle machine | 0.64 to 0.94 | 0.99, 0.84, 0.80, 0.93, 0.89. With a young space of 32 MB: 0.78, 0.78, 0.89 |
| Times nginx at 20 KB, on a busy one | 0.76 | 0.97, and 1.05 with a young space of 16 MB; cold, 0.71 and 0.59 |
| Times nginx at 200 KB | 1.3 to 1.5 | 1.59, and 1.53 on four cores; cold, 1.08 and 0.87 |

Single spells still gave 0.62 to 1.14, so five runs at the mark owe something to luck. The change was held back because the drill with
`write_ms = 7` failed with it on eight cores, at 5.4 tickets taken up for each segment played, where the limit is 5. **It fails without the change too**, also at 5.4.
On five cores it gave 4.6 with it and 4.0 without, one run each. Our guess is that the figure grows with the loops, since each may queue 32 before it counts as late.
A queue of any length now counts as late if its usual pace is slow. The drill then gave 2.0 on eight cores and 2.7 on 32 (3.2 before, on 32), and the change went in with that.
In turn with the build before it, it gave 0.79, 0.88 and 0.75 of its best rate against 0.83, 0.88 and 0.84. So the share did not improve; the best rate did, and with it what is finished in overload: 4,251 to 5,165 a second against 2,693 to 4,150.

Not tried: `vmsplice` would spare the zeroing, but a buffer is free only once a local reader has read it, which the origin cannot see.

## A request's cost in a drill

A fleet's profile is flat: the kernel 19%, the JVM itself 10 to 23%, the harness 9 to 19%, the cores 5 to 12%, the peer path 8 to 10%, ciphers and
hashes 7 to 9%, Ed25519 5 to 6%, loops and sockets 4 to 5%. G1 with huge pages took 4.1 ms a request beside ZGC's 4.5, on the saturated machine.
Nearly all of it is paid for each datagram, and by arithmetic a shrunken transfer has an acknowledgement for nearly every packet. Halving the cost
takes fewer datagrams, which is the peer path's affair, and was not done.

## 0.7.0, and the roofline

One run each, on one core of a saturated machine, in µs of CPU for a cached transfer. The floor is the cipher, at 37 µs for 200 KB, and the kernel. At 20 KB the kernel's part is from today's profile;
above that it is the earlier finding that `send` takes half at 200 KB, scaled by size.

| Size | The origin | nginx | The floor | Times nginx: now, and at the floor | Cold, now |
|---|--:|--:|--:|--:|--:|
| 20 KB | 67 | 61 | 26 | 0.92; 2.4 | 0.81 |
| 200 KB | 183 | 256 | 128 | 1.40; 2.0 | 0.98 |
| 2 MB | 1,842 | 2,160 | 1,280 | 1.17; 1.7 | 0.76 |

So twice nginx needs a `send` that does not copy, at the sizes that carry the bytes. At 20 KB the profile is flat: `send` 22%, the rest of the kernel 11%, sealing 17%, checking the ticket and making keys 10%, and 39% in small pieces.
That leaves out the compiler, which still took 38% of the process 25 s after its start. The profiled run had a cap close to its rate, so many pieces waited for the pacer.
**Nothing was made faster.** The worst gap is cold files, which cost half as much again as cached ones at both larger sizes: they pass another thread, and are copied twice on their way in.

Offered 50,000 a second of 20 KB, ten times the row's rate, the one core finished almost none in time. That was not traced. Shards' [turns](turns.md) should keep such a load from it, but the benchmark's homes take none.

## Details, as of 0.6.0

A thousand homes keep their connections, and fetch files by Zipf over loopback. nginx 1.22 serves the same files by TLS 1.3 with OpenSSL 3.0,
taking turns with the origin on one core (`--cores 1`) of a 32-core AMD EPYC machine that other work kept saturated. A *cold* file is asked for
once, and is in the kernel's cache but not the server's. Each figure is one run.

At three times overload (`--seconds 5 --files 2000`, on an otherwise idle virtual machine whose host is shared), an origin finished 0.75, 0.79 and 0.88 of its
best rate within a second. It turned all the rest away, 99% of them within 17 ms. The targets, twice nginx and 0.8 in every run, are missed.

Headers and retransmissions are charged after each piece and within a second of the last, and nothing more leaves until they are earned. Datagrams are charged ahead of content.

Bytes in socket buffers are kept within the burst. If stalled readers
hold three quarters of it, those stalled for a second are dropped.

An origin whose cores, disk or line are behind turns tickets away before it authenticates them: the lowest rank from 100 ms, and the highest from 280 ms; in a lasting overload, from as many places in a core's queue. From 50 ms it plans for only 90% of what it is sending,
which `origin_able_bytes_per_second` shows. It keeps segments that are asked for twice in a quarter of its heap.

## Details, as of 0.7.0

An origin sends on all its cores, every byte through one limiter, by rank and then age. It sustains 97.5% of its share of the
cap, with a burst of 1%, and starts with no credit. Under 2.2 Mbps the burst is up to a tenth, and the rate that much lower twice over, so that packets are not mostly headers. On Linux that includes the TCP/IP headers of packets with data, and retransmissions.
The kernel sends those unasked, so they are charged afterwards, within a second.
Headers take about 4% of a large share, and 13% of one of 0.1 Mbps. Answers to greetings and to asks for a live edge may take a tenth of the share,
and beyond that homes ask again (`origin_greetings_shed_total`). What goes to shards is charged up to another tenth, and is never held back.

An origin that has room, yet sends a home under twice the top rung's rate for 0.4 s, is left for another, which takes over the segment. If that is quicker, the home keeps away for 15 s, and twice as long
after each relapse, up to three minutes.

A home keeps a connection 20 s for its next lease. When descriptors run short, the idlest connection makes room.

# What a decision costs

**Problem.** The first benchmark gave 70,000 to 85,000 decisions of the full mix per CPU-second on a busy Xeon. About 45%
was user time, nearly all of it cache misses: some twenty dependent loads per decision.

## Options

| Option | Outcome |
|---|---|
| Flat rows instead of `Lender` objects | Not built. It removes a few misses per box and rewrites every class of the shard. |
| Prefetch for a whole batch (`LookAhead`) | Built. It leaves the decision code alone. The sample's start had to become a salted hash of the ask, so that it can be predicted. The pass is itself 14% of CPU, so the misses overlap less than hoped. |
| Read a busy socket once a millisecond | Built. It makes batches at any load above a few thousand a second. A first version slept inside the epoll handler; the kernel's lock and wake-up code stayed near the top of the profile, so the socket now leaves epoll while it is busy. |
| `AskGuard` in 256 parts with one generation | Built. One look-up instead of two, and no rehash of a whole table at once. |
| Cache home keys | Not built. All the functions that hash are about 7% of CPU together. |
| Sweep less per tick | Not built. The census and the term sweep are about 1.2% together. |
| Fewer datagrams | See [fewer-datagrams.md](fewer-datagrams.md). |

On that Xeon the full mix went from 89,936 per CPU-second (at 60,000 a second) to 103,761 with prefetching (at 80,000) and
120,869 with the timer (at 100,000). These are single runs at different rates under different background load, and the
generator changed between them, so they show a direction and no more. The first controlled comparison failed, as below.

A second one ran on an idle EPYC at 50,000 a second, three times each in turn: 59,382, 57,803 and 59,982 per CPU-second at
`836b8d6`, against 74,738, 76,335 and 70,821 at `d5428e6`, a gain of 26% in the median. One of the earlier commit's runs lost
requests, and none of the later one's. It covers the change of collector and huge pages too. Each commit brought its own
generator, and part of the gain may be that the later one no longer sleeps.

The simulator's figures held. `live-final` and `tight` refused and downgraded nothing before or after. `collapse-alone`
went from 16 to 17 refusals in 600,000 with the new random draws, and to 21 with other changes made at the same time,
while downgrades fell from 45.7% to 41.7%.

## What the benchmark got wrong

- It did not check a lowered grant, nor any grant's address, term or mint.
- A millisecond's asks left one socket together, so the scheduler's replies found that socket warm. Now four do.
- The generator slept in epoll, so the scheduler paid for waking it, which the baselines do not.
- Greetings and renewals shared one allowance per turn. Beyond about 400,000 boxes renewals used it up and the last boxes
  never joined. That timed out every full-mix run of the controlled comparison.

## Why prefetching did so little

The first prefetching pass cost 22 ns for each cache line. A loop of independent loads over 400 MB costs 17 ns a load on the same
Xeon, 6 ns for each further line of the same object, and 4 ns within a few megabytes, so the pass should have been three
times quicker. A profile with inlined frames showed three reasons.

| Cause | Change |
|---|---|
| A library map branches on what each probe loads. A mispredicted one waits for memory alone, and a look-up took 90 ns. | `HomeTable`, whose `peek` has no branch. Shelves and titles index arrays. |
| Each turn of a loop followed three pointers, so few turns fitted in the processor's window. | One step for each loop, over batches of 256 in place of 64; [later 32](kernel-path.md) |
| Storing a reference runs the collector's barrier, which under G1 is a fence. | The pass keeps indexes. |

One rewrite touched the wrong fields of `Lender`, and the misses simply moved to the code that decides. Flat rows were weighed
again: they would save 3 or 4 of about 30 distinct pages touched for each decision, so `Lender` stayed an object. Caching each
box's key would save about 2%, for 24 bytes a box, and was not built.

On an idle EPYC, three runs each in turn, these changes together with both savings in datagrams took the full mix from 79,533, 84,175
and 83,705 per CPU-second (`c841cc1`) to 83,798, 100,267 and 99,337 (`a9853e9`). The bare mix did not move: 130,023, 129,870 and 119,465
against 131,264, 114,988 and 135,635. We had tuned on the Xeon. [kernel-path.md](kernel-path.md) goes on from there.

## Pauses

With four or more threads the scheduler had allocated about 50 bytes for each decision. That was `AskGuard` growing, as each viewer
took minutes to reach every shard: 35.7 bytes in a cold trial on four shards, and 1.7 once the tables were full.

A successor allocates while it takes in a dead shard's boxes, and all of it survives, so G1 stopped it for 20 to 90 ms about once a
second. In one region of 778,000 boxes across machines, p99.9 after a kill was 59.7 ms with G1 and 25.3 ms with Shenandoah, one
run each. Shenandoah keeps small pointers, which ZGC does not.

We assumed that it kept huge pages too, since it took the flag. A profile then showed misses in memory that had just been prefetched, and
`smaps` showed 16 MB of huge pages where G1 had 2.4 GB. With the whole heap committed at the start and never given back, user time for a bare
decision on the Xeon fell from 3.3 to 2.2 µs, against 2.5 for an earlier build under G1, in one run each side by side. The full-scale runs predate that.

## On runs

With runs, most requests send nothing, and the first measurement gave 263,157 decisions of the `homes` mix per CPU-second at 100,000 a second.
At 150,000 the shard collapsed during the warm-up. Live relays were the new cost: a stripe has tens of thousands.

| Change | Why, and what it did |
|---|---|
| Sample a relay's parent | Each relay's ask looked at all the others. At 30,000 a second that gave 66,666 per CPU-second and p99.9 61 ms. |
| Fetch a sample's relays together, and stop a walk to the root that cannot win | Finding boxes fell from 29% of CPU to 17%, between a collapsed run and one that was not. |
| `LookAhead` again, for boxes, askers and shelves | Three runs side by side, all overloaded: the kernel's share of CPU was 0.59, 0.60 and 0.66 with it and 0.55, 0.65 and 0.62 without, which shows nothing. It stays on two profiles: finding a beat's box had been 4.3% of CPU, and was then too small to list, while the pass costs 3.2%. That is weak evidence. |
| Bound a tick's holders, relays and census | Tending all relays in one tick was 1.3% of CPU once a second, so 13 ms. Runs that lost over 30,000 datagrams at 280,000 a second of `full` lost none at 240,000 with it; the rates differ, so this is no proof. |

**Overload.** Without shedding, 4.5 times a load of 150,000 a second left nothing answered within 30 ms. We chose to drop stale asks in the shard
over a small socket buffer, which would drop beats too. The first rule dropped asks older than 2 ms and ended after 100 ms with nothing to drop. It answered
199,000 to 213,000 of 432,000 in time, but shards at two thirds of their capacity left thousands undecided. We think that a pause of a few milliseconds had every ask
repeated, since a viewer on loopback waited only 4.5 ms, and that ordinary ticks then kept the rule on. Now a viewer waits at least 13 ms, the limit
is 5 ms, and an empty socket ends it. Undecided requests fell from about 2,000 at 150,000 a second to under 100 at 170,000, and answers in time during the overload
fell to 112,000 to 138,000, probably because a repeated ask that is not urgent now waits 200 ms for its own repeat. No run of `homes` at those rates has kept p99.9 within 30 ms.

## On pools

A run's answer names seven boxes where it named one or two, and nearly each needs a notice. A `homes` decision thus sends 0.77 datagrams, up from 0.41,
and receives 0.41, down from 0.54. On loopback a send costs the most. The kernel alone takes 4.7 µs of a decision, and twice opentracker allows
about 4.3 in all, so only fewer notices can reach that.

Each row is 153,000 requests a second on four schedulers, one of which is killed. Every run is listed. Other benchmarks ran beside them on cores of their own, and the
host took processor time away from some of the first six rows' runs, so only large differences mean anything. Pairs of rows ran in turn.

| Build | Thousands per CPU-second | p99.9 after the kill, ms |
|---|---|---|
| `9010f94`: pools, with a draw's boxes fetched together | 96; 101; 113 | 79; 63; 177 |
| A channel's relays counted by sample, and its roots told 384 a tick | 106; 107; 106 | 63; 51; 41 |
| `8c1c92a`: the same, and live viewers counted as the product counts them | 105; 81; 109 | 56; 68; 46 |
| A collection every 15 s | 103; 95; 134 | 85; 57; 29 |
| `8c1c92a` without huge pages | 97; 74; 100 | 59; 95; 48 |
| A collection every 15 s, and the socket read every 2 ms | 105; 96; 134 | 75; 60; 42 |
| `7b5679c`, with bookings and its own mix | 151; 161; 164 | 84; 22; 19 |
| `162bc7c`: a collection every 15 s, and the generator's change below | 116; 112; 119 | Over 0.1% undecided, twice; 56 |

On one shard at 70,000 a second, the last two made 172, 182 and 183 thousand (p99.9 8, 5 and 5 ms) and 129 thousand three times (180, 11 and 187 ms).
opentracker made 97 to 127 thousand with 30 peers.

**Relays.** Recounting all of a channel's relays each second was 3% of a shard's CPU, in one piece. Sampling stays.

**Collecting more often was our wrong guess.** In a profile, the thirty longest stretches outside the network code were all the first touch of a huge page, at up to 8 ms
on this virtual machine. A collection every 15 s reuses pages, and one quiet run looked like success. But each collection moves objects for 110 to 180 ms,
and about as many ten-second trials were late as must have had one. We took it out, without a controlled run to confirm the cause: the one run since, on a saturated machine, made 177,000 on one shard at a p99.9 of 218 ms. The collector still runs every five minutes,
which no trial is long enough to see. Next to try: allocate nothing for a grant or a beat (112 bytes a decision now).

**The generator.** A viewer's patience comes from its first round trip, and for some that was measured against code that had not been compiled. Those from the first
quarter of the warm-up are now ignored. In the first second after a kill, p99.9 went from 22 to 92 ms to 19 to 22. The generator also stands still for up to 90 ms in
most runs, probably to collect garbage, and that counts against the scheduler.

## After pools

**A third of all asks were for nothing.** We had blamed second asks in search of the best rung, and acks. The simulator's counters showed twice as many *first* asks as runs.
A pool stays open until its run has been played, 112 s after it opened, and its grants end at 100. It then lacked the best rung, and asked for boxes for segments that it had already read ahead.
Without that, homes-calm sends 1.06 datagrams a request, not 1.40.

**Five boxes for seven.** A send costs about 5 µs on loopback, and most sends are notices.

| Refused / downgraded per 100,000 | Seven | Five for any viewer that has met no shortage | The same, only while under 35% of slots are in use |
|---|---|---|---|
| homes-calm, and its datagrams | 0 / 13; 1.06 | Not run | 0 / 9; 0.94 |
| homes-collapse | 0 / 31,521 | 0 / 31,524 | 0 / 31,567 |
| double-storm | 9.2 / 9,975 | 6.6 / 9,616 | Not run |
| Random worlds that downgraded more; fewer | | 8; 5 of 26 | 5; 6 of 18 |

The worlds are weak evidence, since one of them downgrades anything from 7,000 to 33,000 by its seed, but rungs come before speed, so the last is kept. Renewing a live viewer's grants on the same relays would save more notices, but new relays would then get no guests, and it was not built.

**The rest** was done together, so no part has a figure of its own: relays are drawn without reading their boxes' records, the socket is read every 2 ms, and the collector's thread sleeps longer.
The generator now runs under ZGC, as G1 stopped it for 58 ms, and with 7 spinning threads at this rate where it had 16.

| Build, at 153,000 a second with a kill | Thousands per CPU-second | p99.9 after the kill, ms |
|---|---|---|
| Midway, with 11 generator threads under G1; the same under ZGC, twice. Each had another benchmark beside it | 119; 122; 107 | 40; 24; over 0.1% undecided |
| `cf98dd98` | 145; 141; 131 | 20; 20; 20 |
| `de28569a`, which also logs each home's grants, on another machine of the same kind | 132; 129; 128 | 21; 20; 20 |
| `7b5679c`, with bookings and 7 generator threads, in turn with `cf98dd98`, and beside the runs on one shard | 147; 165; 164 | 19; 28; 19 |

On one shard, the midway build was overloaded at 140,000 a second. At 100,000, `cf98dd98` made 143, 160 and 169 thousand, with a p99.9 of 14, 10 and 182 ms. We did not find the last one's stall.
Bookings are still ahead, with 0.41 sends a request against 0.70. Twice opentracker allows less than one echo for each request, and the kernel alone takes nearly all of that.

## With probes, announcements and polls

**The mix flattered us.** `homes` left out three things that a scheduler pays for: live viewers' probes for the edge, origins' announcements of the fleet's other
200 channels, and homes' polls of the directory with their reports of what was played. It now has them, so the figures above cannot be compared with those below.
[A patch](honest-placement-0.4.0.patch) gives 0.4.0 its own share of each.

| | 0.4.0 | Now | Where the figure comes from |
|---|--:|--:|---|
| Probes for each live request | 1.55 | 0.01 | The 0.01 rests on one count on real boxes: 0.14 asks in 4 s, nearly all renewals. A busier rig behind routers counted 0.37, so it may be too low. |
| Announcements for each request | 1.5 | 0.016 | Arithmetic, not a count: 200 channels, 40 origins, and 9,700 requests a second at a shard |
| Polls for each request | 0.017 | 0.017 | One for each home every five minutes, 11 in 14 with a report |

The mark is twice opentracker's replies, in requests per CPU-second, with p99.9 within 10 ms.

We ran `./hearthcast bench placement --mix homes --rate R` on one shard, in turn and with no run thrown away: the patched 0.4.0 (`7f3e2e9b`) at 40,000 a second, and `49d13cff`,
which predates subscribed relays, at 70,000. The baselines followed each run, pinned to five cores. The 32-core AMD EPYC virtual machine ran nothing else, but its host is shared:
the last column is summed over all cores and the whole run of about 155 s. Every run is listed. No grant was wrong and no poll failed in any.

| Build, in the order run | Requests per CPU-second | Asks per CPU-second | p99.9, ms | Held | Datagrams in; out, a request | Cores | Kernel's share | opentracker, 2 peers; 30 | Echo, batched; plain | Wait for the host's CPUs, s |
|---|--:|--:|--:|---|---|--:|--:|---|---|--:|
| `7f3e2e9b` | 34,692 | 13,975 | 13.4 | Yes | 2.18; 1.06 | 1.15 | 0.64 | 135,036; 111,046 | 195,514; 186,293 | 79 |
| `49d13cff` | 57,755 | 5,614 | 185.2 | No | 0.39; 0.76 | 1.21 | 0.59 | 139,533; 119,622 | 210,132; 184,677 | 61 |
| `7f3e2e9b` | 51,150 | 20,650 | 4.0 | Yes | 2.18; 1.06 | 0.78 | 0.56 | 143,818; 127,841 | 216,224; 146,137 | 11 |
| `49d13cff` | 73,606 | 7,109 | 4.5 | Yes | 0.39; 0.76 | 0.95 | 0.57 | 154,435; 144,290 | 219,543; 189,049 | 4 |
| `7f3e2e9b` | 56,022 | 22,578 | 4.5 | Yes | 2.18; 1.05 | 0.71 | 0.60 | 148,512; 130,765 | 159,214; 168,107 | 2 |
| `49d13cff` | 80,183 | 7,681 | 4.2 | Yes | 0.39; 0.75 | 0.87 | 0.58 | 157,009; 132,099 | 217,828; 181,878 | 5 |

**The mark is missed about fourfold.** The two held runs of the new build made 0.48 and 0.51 of opentracker's replies with 2 peers, and 0.51 and 0.61 with 30. Their p99.9 is within the mark.
The other was not held, and left 3 requests undecided. The host took processor time away during it, but the generator's own p99.9 was only 1.7 ms, and earlier
builds also had runs near 180 ms, so we do not know the cause.

**The median is 1.44 times 0.4.0's** (73,606 against 51,150), and the ranges only just keep apart. A request now brings 0.39 datagrams in, not 2.18. That fall is an input of the mix,
so the runs show what it is worth, and not that it happens. The rates differ too, and with them the fleets (356,000 boxes and 204,000), and no change has a figure of its own. Asks per CPU-second fell because three quarters of 0.4.0's asks were probes.

**Polls now cost nearly as much as placing.** In one look at 20,000 a second on three busy cores, the shard took 0.17 cores, and the JDK's HTTP server 0.14 for 339 polls a second with their reports.
Next to try: carry the directory's version and the played bytes in beats, and make runs longer for fewer notices, which are 0.56 of the 0.76 datagrams sent for a request.

## Details, as of 0.6.0

| `homes`, three runs | Requests a second | Asks a second | Requests per CPU-second | Asks per CPU-second | p99.9, ms |
|---|--:|--:|--:|--:|--:|
| One shard of 0.4.0, with that release's probes, announcements and polls, 204,000 boxes | 40,000 | 16,100 | 35,000; 51,000; 56,000 | 14,000; 20,700; 22,600 | 13; 4.0; 4.5 |

That took turns with a build of 0.5.0 from before subscribed relays, whose figures are in the manual. The host was short of CPU during the first run of each.

**Where we lose.** One core of the same machine gives these replies per CPU-second: a UDP echo in C with batched calls, 159,000 to 220,000; Debian's opentracker with one
worker, 135,000 to 157,000 with 2 peers and 111,000 to 144,000 with 30; and a lease script in Redis, 24,000 to 44,000. So a scheduler places about half as many requests as opentracker
answers, where the goal is twice as many, and a twentieth as many asks. Over half of its CPU is the kernel's. Unlike a tracker, it sends notices that open
routers, and serves the directory over HTTP. The journal has every run, [on one shard](placement-speed.md#with-probes-announcements-and-polls) and [on four schedulers](placement-speed.md#after-pools).

## With sound and look-ups, in 0.7.0

**The mix still flattered us.** Real boxes with scripted players were counted by tcpdump for 256 s, without routers: two homes for each kind of film, and five on a channel.

| Asks a request | Real boxes | The old mix | Now |
|---|--:|--:|--:|
| On demand, sound in the picture's segments | 0.062 | 0.09 | |
| On demand, separate sound | 0.125 | 0.09 | 0.15 |
| Live, with a pool each for picture, sound and index | 0.169 | 0.13 | 0.18 |

The mix adds the simulator's top-ups and changes of title. It now also looks up each title that starts, and has its other 200 channels in the catalogue. Boxes' look-ups for what they are told to copy are still left out.
"0.6.0" below is that release with the same change to its generator, from "Put separate sound, live indexes and look-ups in the homes mix".

**Each change alone,** at 40,000 a second, in four rounds side by side. All have polls by datagram, and separate pools for sound.

| Build | Thousands per CPU-second | Gain in each round |
|---|---|---|
| Notices, and reads every 2 ms | 55; 59; 65; 75 | |
| [Porters](porters.md) | 72; 80; 82; 94 | 25 to 36% |
| And reads every 5 ms | 73; 83; 85; 103 | 2 to 10% |
| That, with "Keep SipHash's state in registers" | 66; 81; 87; 99 | −10 to 2%: removed |
| That, with "Keep a box, its line and its key in one row" instead | 69; 75; 88; 98 | −10 to 3%: removed |

The last made one object of a box and its addresses, fetched all of it ahead, and kept the box's key. Rows in primitive arrays were not built: the profile gives all misses on boxes' records about 0.6 µs of 8.5.
We expected a third off signing from registers, since a round seemed to take 6 ns where the processor allows 2. Neither change could show a gain under about 5% here.

**Against 0.6.0 and opentracker,** in turn, with every run. The new build has sound on the picture's grants. Its three loads ran at once, on cores of their own, so it had busier neighbours. opentracker ran beside each, with 2 peers and with 30.

| | Thousands per CPU-second | p99.9, ms | Datagrams in; out | opentracker |
|---|---|---|---|---|
| 0.6.0, 30,000 a second | 34; 54; 48 | 51 requests undecided; 6; 11 | 0.46; 1.13 | 126; 151; 150 and 124; 154; 138 |
| 0.7.0, 30,000 | 86; 92; 102 | 16; 12; 10 | 0.45; 0.38 | 136; 158; 125 and 115; 124; 118 |
| 0.7.0, 80,000 | 107; 126; 134 | [193; 195](standing-queues.md); 17 | 0.44; 0.36 | The same |

**The mark is missed.** Held runs made 0.58 to 1.07 times opentracker's replies with 2 peers, and twice needs about 3.6 µs a request.

**Where it goes, and the roofline.** One profile on a busy Xeon, at 80,000 a second and with separate pools for sound. The floors are arithmetic, from a C loop's 1.9 µs a batched send and 0.33 a receive, 2 ns a round of SipHash, and 9 ns an overlapped miss.

| µs a request | Measured | Floor |
|---|--:|--:|
| The kernel: 0.50 datagrams in, 0.37 out | 2.0 | 0.9 |
| Choosing boxes | 1.7 | 0.2 |
| Polls, look-ups and reports | 1.5 | 0.1 |
| Signing, sealing and writing answers | 1.4 | 0.4 |
| Beats, reviews, prefetching and the rest of the shard | 1.6 | 0.2 |
| Ticks | 0.3 | |
| Collector, compilers and other threads | 1.0 | |
| All | 9.5 | 1.8 |

So the kernel is no longer most of it, and the floor lies under the mark. But no piece is over a fifth, and reaching it means rewriting all of them.

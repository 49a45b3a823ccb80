# Where the time goes in the evening peak

## Questions for a cluster, written before borrowing one

One machine carries about a hundredth of a region, so it cannot say:

1. At an eighth of `homes-region` with its whole audience, do real processes refuse what the simulator does? What does a request cost once nearly every packet leaves its machine?
2. Do servers, at the real load of an eighth and then of more, hold up joining, the mass start or the return of half the boxes?
3. Does size itself hide a fault, as it did before?
4. After the whole region had failed: does half of it, with one origin and so the same load on that, come through once crowds leave a silent origin alone?

Before the second round, with [the mass start](mass-start.md) mended and bids at origins rationed:

5. Does an eighth keep its marks and promises when a ledger's machine is lost, a scheduler loses power and an origin stutters, with real delay between machines, and with only an eighth of the schedulers' limit?
6. What do homes that wake on their lane's steps save? Alternate machines of that run get either build, which one noisy machine cannot tell apart.
7. If the eighth holds: does the whole now carry its start and its live crowd, with the same faults?

Before the third round, with [late boxes](late-boxes.md) kept from healthy homes and packets bundled by machine:

8. Does 45% of the region, the most that the budget allows, keep its marks and promises through the same faults? Or does size hide something that neither an eighth nor the simulator shows?
9. Is the queue in the test network? Each machine times ten echoes a second with the others. If some machines are late again, do the rest stay healthy?
10. What does bundling save among a hundred machines, which three hosts on one cannot show?

Before the fourth round, on 0.8.0, whose homes [send less when unanswered](unanswered-fleets.md):

11. Does the whole region, on as many machines as the second round had, keep its marks and promises now that late boxes are kept apart and packets are bundled? Or do lateness and overload still spread?
12. Who is downgraded on sound machines, and when? The logbook now tells live viewers from the rest, and has the homes' counters.
13. After that round: on real machines, do [the changes for joiners and for a crowd that loses its relays](joiners.md) save the downgrades that the simulator says, without refusing more? An eighth can say, since the whole's sound machines matched it.

## The fourth round: the whole region

`region-whole.toml`, with the second round's storms, faults, shrink and 8 ms between three groups of machines. Every request was checked, and the leases and receipts of one box in 256, or 32 in the eighth. Sockets were allowed 32 MB of buffer.
Each column is one run. The eighth ran d2a98ef7, whose homes [held asks back by mistake](bugs/moving_clock_holds_asks_back.md), and the whole 207bb5e0, which mends that. Neither has the changes that these tables led to.
The pool could not start 256 machines, so the whole has 200 for homes, and three schedulers share a machine with control.

| | An eighth | The whole | The whole, second round |
|---|--:|--:|--:|
| Machines for homes + servers | 31 + 12 | 200 + 24 | 229 + 27 |
| Refused / downgraded per 100,000, after 30 s. The marks are 5 / 1,200. | 0.31 / 1,051 | 4.83 / **1,735** | **4,001** / **24,143** |
| ... on starved machines, which were idle for under a fifth of the time | None | Ten: 89.5 / 11,395 | |
| ... on the rest | | 0.38 / **1,226** | |
| The five promises | Kept | Kept | Kept |
| Refused in the first 10 s, % | 0.03 | 0.6 | 1.3 |
| Homes' machines busy after 30 s, %: all, and the busiest. The mark is 60. | 37; 49 | 54; **77** | **60**; **87** |
| Stolen, % | 7 | 7 | 1 |
| Packets a second from each, in thousands | 6 | 17 | 47 |
| Echoes between homes' machines, ms: typical, slowest 1% and 0.1% | 8; 21; 37 | 11; 109; 234 | |

| From `tools/drill-table` | An eighth | The whole |
|---|--:|--:|
| **Half, 90% and the last of the machines had finished after, s** | | |
| Boxes join | 13, 13, 13 | 13, 13, 13 |
| Mass start | 8, 15, 18 | 15, 21, never |
| Boxes are switched off; the live crowd joins; servers fail and return | 0, 0, 0 | 0, 0, never |
| Half the boxes leave | 11, 13, 20 | 13, 14, never |
| They come back | 0, 0, 0 | 0, 0, never |
| Receipts drain | 84, 91, 95 | 95, 98, 102 |
| **The typical request and the slowest 1%, ms** | | |
| A start or a seek | 385; 2,425 | 434; 2,359 |
| A later request, until it is in hand or refused | 1; 3 | 1; 10 |
| An ask, until a shard's answer | 21; 225 | 24; 401 |
| A played fetch, mostly ahead: until its first bid | 0; 8,389 | 0; 8,126 |
| ... then until its first byte | 32; 8,651 | 59; 8,913 |
| ... then until its last | 1,704; 10,748 | 1,704; 11,272 |
| **The cores of homes' machines; of servers', % while viewers watched** | | |
| Our processes, with their system calls | 30; 4 | 38; 5 |
| Stolen; waiting for disk | 7, 0; 3, 0.1 | 7, 0; 6, 0.1 |
| Idle, until the next packet or timer | 53; 89 | 36; 77 |
| The rest, mostly the tunnel | 10; 5 | 19; 12 |

The job runs in real time, so its limit is [the first round's](#the-first-round): 266 s, and about 0.8 ms of a core for a request. The whole took 364 s to its last receipt, and 3.8 ms.

**Lateness and overload no longer spread.** The 190 machines with time to spare refused as little as an eighth does, and their films were downgraded as seldom. No change has a figure of its own here: the run differs from the second round's by [late boxes](late-boxes.md), bundling, and all of 0.8.0's fixes.

**Why the last were last: slower machines.** All had the same work. One to nine of them never settled in a phase. After the start those had 37 to 54% of their time stolen, on average, and timers 15 to 22 ms late. The ten starved machines had 93% of the refusals, and add 510 to the downgrades.
129 machines' timers were over 30 ms late at the 99th percentile, the start included, which the harness calls saturated.

**On sound machines the downgrades are the live crowd's.** Of their 1,226, joiners are 746, at two low segments each. Live viewers after that are 357, nearly all in the 20 s after half the boxes leave, and films 124. So the number turns on two rules of the viewer, and not on the servers, which were three quarters idle.

**Seen, and not traced.** A request in the settled crowd meets 3 to 8 `busy` replies, and takes 76 packets in all. When the boxes come back, relays leave their parents three times as often for 30 s, and knocks at origins double.

**After the changes for [joiners](joiners.md) and for a crowd that loses its relays,** one more eighth, of 7a8a9b22, on as many machines. It also has the mended asks and a cheaper shard, and 3% was stolen, not 7.

| Per 100,000 | Refused | Downgraded | Joiners | Live viewers, later | Films |
|---|--:|--:|--:|--:|--:|
| Before | 0.31 | 1,051 | 702 | 243 | 106 |
| After | 0.29 | 674 | 437 | 136 | 101 |

Joiners now take one low segment, but for the crowd's first 20 s. The whole was not run again, since the budget left no margin for it. By these ratios its sound machines would downgrade about 790, and ten starved ones would make that 1,300.
**So what stands in the way of the mark is the test's machines:** a home whose processor has no time left lowers its rung [by design](short-of-cpu.md), and a request costs a fleet nearly five times its limit. The next run should have 229 machines for homes.

**What it cost.** The whole took 423 core-hours, and each eighth 40. Three mistakes are worth knowing.

- A 32nd, meant to try the scripts, never began (12 core-hours). With 20,000 titles its caches are scarce, and dealing them took each host four minutes.
- Asking for 256 machines failed, and was charged 99.
- Sending a changed file to 224 machines took 45 s, so `--start-at` had passed and every host refused to begin, as in the third round (about 78 of the 423). A host took a late start for a restart. It now asks the first host whether the drill has begun, so the time no longer matters.

## The third round: 45% of the region

`region-part.toml` has 350,000 boxes, 225,000 viewers and a live crowd of 50,000, with the second round's storms, faults, shrink and delay between machines. The killed scheduler is one of seven.
Every request was checked, and the leases and receipts of one box in 256. Sockets were allowed 32 MB of buffer. It is one run, of build 0f1f85f1, and took 191 core-hours. A trial of the scripts on four machines took two more.

| | 45% | The second eighth | The whole |
|---|--:|--:|--:|
| Machines for homes + servers | 117 + 15 | 31 + 12 | 229 + 27 |
| Refused / downgraded per 100,000, after 30 s. The marks are 5 / 1,200. | **6.36** / **1,479** | 0.26 / **1,270** | **4,001** / **24,143** |
| ... in the half of the machines that downgraded least | 0.23 / 1,159 | | 21,105 downgraded |
| The five promises | Kept | Kept | Kept |
| Refused in the first 10 s, % | 1.1 | 0.18 | 1.3 |
| Homes' machines busy after 30 s, %: all, and the busiest. The mark is 60. | 41; **60** | 47; 59 | **60**; **87** |
| Stolen, % | 17 | 14 | 1 |
| A request's cost to the fleets, ms | 4.1 | 4.3 | 4.3 |
| Packets a second from each, in thousands | 11 | 31 | 47 |
| Echoes between homes' machines, ms: typical, slowest 1% and 0.1% | 11; 138; 382 | | |

| From `tools/drill-table` | 45% |
|---|--:|
| **Half, 90% and the last of the machines had finished after, s** | |
| Boxes join | 13, 13, 13 |
| Mass start | 11, 25, never |
| Boxes are switched off; the live crowd joins; a scheduler returns; the origin stutters | 0, 0, never |
| A ledger and a scheduler are killed; the ledger returns | 0, 0, 8 at most |
| Half the boxes leave | 13, 13, never |
| They come back | 0, 0, 19 |
| Receipts drain | 97, 100, 101 |
| **The typical request and the slowest 1%, ms** | |
| A start or a seek | 451; 2,425 |
| A later request, until it is in hand or refused | 1; 15 |
| An ask, until a shard's answer | 25; 418 |
| A played fetch, mostly ahead: until its first bid | 0; 8,258 |
| ... then until its first byte | 63; 9,175 |
| ... then until its last | 1,704; 11,272 |
| **The cores of homes' machines; of servers', % while viewers watched** | |
| Our processes, with their system calls | 31; 5 |
| Stolen; waiting for disk | 17, 0; 10, 0.1 |
| Idle | 40; 75 |
| The rest, mostly the tunnel | 12; 10 |

**Both marks were missed, narrowly.** Three machines had 825 of the 878 refusals, nine tenths of them while the hypervisor took 48 to 72% of their time and half the boxes were away. Their typical echo then took 40 to 235 ms.
The other 114 refused 0.39 and downgraded 1,319. Without the six that downgraded most it is 1,200, so even sound machines have no margin: they downgrade while the live crowd joins, and for 20 s after half the boxes leave.
65 machines' timers were over 30 ms late at the 99th percentile, the start included, which the harness calls saturated.

**It did not spread, and it recovered.** The last 40 s refused 0.5 and downgraded 111. But these machines were late by a tenth of a second, and the run does not say what [the changes for late boxes](late-boxes.md) gained by themselves.
The evidence for those is the simulator's.

**The tunnel had no standing queue.** None of 215,076 echoes was lost, and a machine's typical echo followed its steal. No machine of homes passed 15,000 packets a second. The schedulers' reached 51,000 for five seconds.
So the whole's supposed limit of 40,000 was avoided, and not confirmed.

**Bundling by machine.** All lanes of a fleet now fill one bundle for each other host, and the lane that receives it passes the packets on. A request's 76 packets took 20 datagrams. I expected to save two in five, and a machine sends a third of what one did in the eighth, with 5% fewer homes.
The old way was not run beside it. The fleets cost about as much as before, and the tunnel's share of the cores fell only from 15 to 12%.

**Size hid nothing new up to 45%.** The whole was not run again: it needs about 450 core-hours, which were not left. A mistake cost about 20: copying the build to 132 machines took 45 s, which used up the lead of `--start-at`, so every host refused to begin.

## The second round, with server faults

`region-eighth.toml` and `region-whole.toml` add three faults to the storms: the leading ledger replica is killed at 80 s and returns with an empty disk, a scheduler likewise at 115 s, and one of two origins is frozen for three quarters of the time from 140 to 180 s.
The first two kill a process, and do not cut a machine's power. The scheduler is one of 4 in the eighth, but one of 16 in the whole. Machines were in three groups, 8 ms apart on top of the scenario's round trips.
The shrink is 1,024, and leases and receipts were checked for one box in 32 or 256. Each column is one run; they took about 490 core-hours.

| | An eighth | Again, with [shards that heed their queue](mass-start.md#on-real-machines-the-shard-was-blind) | The whole, same build | Simulator, a 16th |
|---|--:|--:|--:|--:|
| Machines for homes + servers | 31 + 12 | 31 + 12 | 229 + 27 | |
| Cores of a scheduler | 2 | 8 | 8 | |
| Refused / downgraded per 100,000, after 30 s. The marks are 5 / 1,200. | **5.03** / **1,554** | 0.26 / **1,270** | **4,001** / **24,143** | 0 / 550 |
| The five promises | Kept | Kept | Kept | Kept |
| Refused in the first 10 s, % | 22 | 0.18 | 1.3 | 0 |
| Homes' machines busy after 30 s, %: all, and the busiest. The mark is 60. | 48; **61** | 47; 59 | **60**; **87** | |
| Stolen, % | 8 | 14 | 1 | |
| A request's cost to the fleets, ms | 4.1 | 4.3 | 4.3 | |
| Packets a second from each, in thousands | 33 | 31 | 47 | |

| From `tools/drill-table`, as in [the first round](#the-first-round) | The second eighth | The whole |
|---|--:|--:|
| **Half, 90% and the last of the machines had finished after, s** | | |
| Boxes join | 13, 13, 13 | 13, 13, 13 |
| Mass start | 13, 21, never | 16, 24, never |
| Boxes are switched off | 0, 0, 2 | 0, 0, never |
| The live crowd joins | 0, 0, 0 | 0, 11, never |
| The servers' faults | 0, 0, 0 | Never |
| Half the boxes leave | 13, 14, 15 | Never |
| They come back | 0, 0, 32 | Never |
| Receipts drain | 85, 95, 97 | 98, 101, 103 |
| **The typical request and the slowest 1%, ms** | | |
| A start or a seek | 442; 2,425 | 541; 3,670 |
| A later request, until it is in hand or refused | 1; 10 | 1; 3,670 |
| An ask, until a shard's answer | 26; 295 | 65; 7,733 |
| A played fetch, mostly ahead: until its first bid | 0; 8,651 | 0; 5,636 |
| ... then until its first byte | 62; 9,175 | 156; 7,733 |
| ... then until its last | 1,704; 11,010 | 1,409; 9,699 |
| **The cores of homes' machines; of servers', % while viewers watched** | | |
| Our processes, with their system calls | 35; 5 | 37; 6 |
| Stolen; waiting for disk | 14, 0; 7, 0.1 | 2, 0; 2, 0.1 |
| Idle | 36; 82 | 36; 79 |
| The rest, mostly the tunnel | 15; 6 | 25; 13 |

The eighth's last machines had 31 to 49% stolen. The whole's had 2 to 6%, but were 68 to 85% busy, and a request cost them 5.6 to 8.5 ms.

The second eighth also had roots take turns, so three changes share its gain. The simulator's build was from before porters and turns. Its eighth was stopped at 80 s for want of memory and time, with nothing refused.

**The faults cost little.** The second eighth refused nothing for the ledger or the scheduler, and seven requests when half the boxes left while the origin stuttered.

**The whole failed on a tenth of its machines.** Those 23 had 81% of the refusals, and the better half of all refused 172. Between 110 and 150 s the five worst refused 93%, and the three fifths with the most idle time 3 to 8 per 100,000.
A machine began to refuse as it passed about 40,000 packets a second, while its lanes were 1 to 8 ms late and most of their sockets dropped nothing. So the queue was probably in the test network's tunnel, which was not measured.
Each sent half as many again as in the eighth: it had 8% more homes, few packets share a datagram at this size, and the rest was the failure's own work.

**It did not stay there.** A slow machine's boxes are everybody's sources and relays. A healthy machine's homes sent 2.6 times the greetings of an eighth's, which loads every tunnel further, and even the best half downgraded 21,105.
Nothing recovered while the crowd stayed: the last ten seconds refused 11%. Real homes share no tunnel, but a fleet in which a tenth of the boxes answer very late is a fair case, which [has since been simulated](late-boxes.md).
The origins' machines reached 63,000 packets a second again, but the crowd was never lost: 94% of its requests played. **Whether size itself hides anything more is still unknown.** The next run should be a half, on 160 machines.

**The gap to the simulator** is mostly live joiners: a drill's take two low segments each, and the simulator's one. A scenario's player asks 63 ms after its playlist, by which time simulated relays have just answered and real ones have not.
With 20 ms less, the simulator's live downgrades rose 2.6 times. A real gateway holds the playlist until it has the index, but the scenario was left as it is. The rest is the crowd after half the boxes leave, which was not traced.

**Cost.** Homes now wake on their lane's steps, and read the clock once a task. Alternate machines of the first eighth had either build: 3.62 against 3.46 ms at the median from 100 to 150 s, and 5.08 against 4.74 at the end.
That is 5%, and no more than machines differ. The limit of 0.8 is as far off as before. Bundling packets by machine, not by lane, should save two datagrams in five at this size by arithmetic, and was built for the third round.

## The first round

`homes-region` at `--shrink 1024`: every home, request, packet header, key and signature is real, and a top segment has 2 KB. Each column is one run, printed by `tools/drill-table`, without faults of servers.
Cluster machines are virtual EPYCs with 8 cores for homes and 2 or 4 for servers. Their speeds differ, and their traffic passes a tunnel that uses their own cores. All requests are checked; leases and receipts for one box in 32, 128 or 256.
The half and the whole have a scheduler and a machine for each shard, with the scenario's datagram limit divided among them. The 400th has 400 titles. The five cluster runs took 677 core-hours.

| | A 400th, on 8 shared cores | An eighth, before | An eighth, after [these](#what-a-request-costs) [fixes](short-of-cpu.md) | The whole, same build | Half, after [one more](#size-did-hide-a-fault) |
|---|--:|--:|--:|--:|--:|
| Machines for homes + servers | 1 | 31 + 4 | 31 + 4 | 229 + 27 | 114 + 15 |
| Boxes | 1,944 | 97,222 | 97,222 | 777,778 | 388,889 |
| Viewers, with the crowd | 1,528 | 76,389 | 76,389 | 611,111 | 305,556 |
| Refused / downgraded per 100,000, after 30 s | 22 / 2,159 | 173 / 9,656 | **0.13 / 958** | 15,535 / 4,520 | 6,844 / 5,086 |
| The live crowd's refusals, % | | 0.3 | 0 | 100 | 46 |
| [Promises](#promises) | Kept | Slots unproven | Kept | Deadline broken | Slots reported broken |
| Power-on to the last receipt, s (the limit is 266) | 355 | 359 | 362 | 364 | 361 |
| A request's cost to the fleets, ms (the limit is about 0.8) | 3.8 | 5.9 | 4.0 | 4.8 | 4.8 |
| **Half, 90% and the last of the machines had finished after, s** | | | | | |
| Boxes join | 13 | 13, 13, 13 | 14, 16, 19 | 13, 13, never | 13, 13, 13 |
| Mass start | 15 | 12, 34, never | 12, 16, 31 | 26, never, never | 24, never, never |
| Boxes are switched off | 0 | 0, 0, never | 0, 0, 0 | 0, never, never | 0, 0, never |
| The live crowd joins | 0 | 0, never, never | 0, 0, 0 | Never | 18, 94, never |
| Half the boxes leave | 41 | 10, never, never | 0, 0, 9 | Never | Never |
| They come back | 26 | 0, never, never | 0, 0, 0 | Never | Never |
| Receipts drain | 93 | 82, 93, 97 | 79, 94, 100 | 97, 100, 102 | 92, 98, 99 |
| **The typical request and the slowest 1%, ms** | | | | | |
| A start or a seek | 606; 2,621 | 434; 2,359 | 393; 2,294 | 3,211; 3,670 | 541; 3,473 |
| A later request, until it is in hand or refused | 1; 13 | 0; 25 | 1; 4 | 1; 3,670 | 1; 3,670 |
| An ask, until a shard's answer | 10; 209 | 22; 467 | 15; 88 | 76; 10,486 | 40; 2,687 |
| A played fetch, mostly ahead: until its first bid | 0; 8,389 | 0; 6,947 | 0; 7,995 | 0; 6,554 | 0; 4,719 |
| ... then until its first byte | 29; 7,733 | 70; 6,423 | 46; 8,258 | 135; 8,389 | 113; 5,505 |
| ... then until its last | 1,704; 9,699 | 1,638; 9,437 | 1,671; 10,486 | 1,704; 9,437 | 1,671; 6,947 |
| **The cores of homes' machines; of servers', % while viewers watched** | | | | | |
| Our processes, with their system calls | 29 | 43; 13 | 32; 12 | 41; 14 | 41; 12 |
| The tunnel and the kernel's network threads | | 13; 13 | 16; 12 | 19; 22 | 16; 19 |
| Waiting for disk | 0 | 0; 0.5 | 0; 0.5 | 0; 0.2 | 0; 0.2 |
| Stolen by the hypervisor | 2 | 11; 12 | 7; 2 | 12; 11 | 14; 9 |
| Idle, until the next packet or timer | Others' work | 33; 62 | 44; 73 | 28; 53 | 29; 59 |
| Lanes waiting for a core, for each 100 of running | 50 | 10 | 30 | 49 | 43 |

The simulator refuses 0 and downgrades 587 at a 32nd; larger sizes were not simulated. The second eighth had less stolen than the first, and its hosts began 1 to 10 s late, which delayed only their joining.
A machine has finished a storm after the last five seconds in which it refused over 0.1% or downgraded over 5%. "Never" means not before the next event.

**The limits.** The job runs in real time: 22 s of lead, 240 of viewing and the last deadline of 4. The rest is receipts, which wait for their grants to run out, and not for the ledger, which acknowledges the typical one in 63 ms.
Boxes join on a timer too: they are switched on over 4 s, and each then waits up to 8.4 s. For CPU, I counted what a request cannot do without at this shrink:
0.2 ms to check a signature and 0.07 to make it (from the profile), and 50 packets at about 10 µs for both ends' cipher and system calls (an estimate).

**Why the last were last: slower machines.** In the first eighth all had the same work, within 0.3%. Twenty machines refused 0 to 3 and downgraded 1,470 to 1,840 throughout. Seven lost 15 to 43% of their time to the hypervisor,
downgraded 10,600 to 69,500, and had 98% of all refusals. They were only 40 to 66% busy: homes [gave way together](short-of-cpu.md), far beyond the excess, and four lanes could not use eight cores.
In the second, the last machines had 31 and 39% stolen, and all 31 downgraded between 917 and 1,080. In the half and the whole, the last to settle after the start had 29 to 35% stolen, against 15% for all. After that, all waited for the origins.

## Size did hide a fault

The whole region refused 31% in its first ten seconds, with 2.7 million datagrams dropped at schedulers' limits over the run, and then **its entire live crowd**. Each of its two origins' machines sent 30,000 to 50,000 packets a second,
while the origin saw a few hundred tickets at most. A bid at an origin is a new TCP connection, which a home abandons after 0.6 s and dials again. Once the way is slower than that, nothing connects, not even the roots that could serve the crowd.
In `FloodedOriginTest` a viewer dialled five times for each request, which for this crowd is 140,000 connections a second.

**A crowd's viewers now rest for as long as the silence has lasted,** up to 30 s, and dial once in six requests. Half the region with one origin has the same load on that. Its origin was flooded by the mass start too, but clear by 65 s,
and the crowd joined, with under 0.6% of all requests refused. That run also had other new changes to the cores, and no run of the half was made without the rest.

**That did not cure it.** The origin took 3,000 to 4,000 tickets a second from the settled crowd, and when half the boxes left its link was flooded again, for good. Who dialled then was not recorded. By the test, roots and their children still dial
seven times a second each, and a film's viewer five times a request. The test network makes it worse: those machines went on sending for 90 s after the last home had stopped dialling, so the tunnel must queue what a real link would drop.
**What stands in the way** is that a home decides alone to dial, and a refusal costs the origin a connection. A bid by datagram, or passes that shards ration, would bound it. [Turns](turns.md) have since replaced those rests.

## What a request costs

The profile is flat, and looks like cache misses: checking signatures is the largest piece, at 5%. So the JVM was tried first, with five or six machines for each choice in one run of the eighth, from 100 to 130 s.

| The fleets' JVM | ms a request | Of that, in lanes | Refused in the first 10 s, % (stolen, %) |
|---|--:|--:|--:|
| ZGC, 0.8 GB, without profile counters: as it was | 5.9 | 4.9 | 4.4 (10) |
| With the counters | 4.8 | 3.7 | 14 (20) |
| Also 5 GB, and compact headers | 3.9 | 3.7 | 18 (16) |
| G1, 8 GB, on huge pages | 3.5 | 3.2 | 14 (25) |
| **Shenandoah, likewise** | **3.5** | 3.3 | 3.5 (7) |
| Parallel, likewise | 3.0 | 2.9 | 3.1 (10) |

Parallel is cheapest, but a full collection would come out of promise 2's margin of 320 ms. The last column follows the steal more than the JVM.
**The `-XX:-C1Profile*` flags cost a quarter**, so they now stay only where more than eight lanes share a JVM, as in the full-size `DrillTest`; whether they help there was not measured again.
Large segments keep ZGC: at `--shrink 4` on starved cores, the one run with Shenandoah stalled lanes for a second.

**The harness multiplied retries.** Each range that a box uploaded made, hashed and signed its whole segment again: 47% of the fleet's CPU at full size, and more with every hedge. It now makes the range alone, and each manifest once: 15%.
The "61 ms in place of 3" of [the saturated drill](one-queue.md) compared two shrinks, too. An unshrunk top segment costs about 50 ms on a calm machine.

## Promises

**The whole: 14,829 requests ended late.** All but one were on a machine that was ready 51 s late, and so began 29 s into the run. The other was on one with 51% stolen, whose lanes stood still for up to 680 ms; it was 2 ms late. Touching the larger heap is the likely reason for the late starts.
Neither is the product's: the harness charged the first with requests that were due before it ran. **Time 0 now waits for every host.**

**The half: 8 uploads over a box's slots,** all on one lane in one second. It is not traced. `MovingUploads` told a box's last 64 uploads apart by 32 bits, and took a clash for an old upload that has moved all along.
The four runs' 131 million uploads should have had one or two such clashes, so that is the likely cause. The sampled leases showed no excess.
It now tells them apart by the whole name in a holder's first packet. A box sends only for an upload that is open, and closes it in the same call that frees its slot, so no upload can move again after eight others. The second round's whole counted none.

**The first eighth: a lease used after its end.** One holder, on the machine with 43% stolen, read a lease's first bytes 4.7 s after its bid, before the timer that would have let go at 4.2. It proved them, so the record had a credit for a lease that nobody had held.
The box had kept its slot, and no upload was over any box's slots. A holder now leaves such a lease unused.

# Goodput at every door

**Problem.** A door should keep 80% of its best at 2, 4 and 8 times its capacity, or 70% at an origin, and be back within 30 s. Only single cases had been run.

`tools/doors/run DOOR` measures the checkout that it is run in, with the server on one core. Figures marked *quiet* are from an otherwise idle machine whose host was shared. The rest are single runs on a busy one, where a core's speed moved by half within an hour.

## The table

Served a second, in time. Misses are bold.

| Door | Build | Best | 1 times | 2 | 4 | 8 | Back after, s |
|---|---|--:|--:|--:|--:|--:|--:|
| Origin, 200 KB, quiet | 0.7.0 | 3,700 to 5,200 | 5,094; 3,667; 4,213 | 5,523; 4,616; 4,044 | **2,914; 2,746** | **673; 29; 867** | 0 |
| | Now | 3,700 to 4,700 | 4,458; 3,616; 3,861 | 5,458; 4,212; 3,916 | 4,080; 3,259; 3,355 | 3,515; 2,648; **2,528** | Not kept |
| Origin, 20 KB, as a share of its best | Before this change | 25,000 to 30,000 | 0.98 | **0.01** | **0** | **0.05** | 2 |
| | Now | 16,000 to 29,000 | | 1.32 | **0.43** | 0.86 | 2 |
| | Now, quiet | 12,000 to 18,000 | | **0.63**; 0.73 | 0.78 | | |
| Origin, 2 MB, quiet | 0.7.0 | 430 to 650 | | 567; 565; 500 | 528; 466; 659 | 565 | |
| | Now | 440 to 510 | | 512; 392; 410 | 532; 519; 459 | 444 | |
| Origin behind 20 Mbps | 0.7.0 | 23 | 23 | **8** | **2** | **0** | 0 |
| | Now | 23 | 23 | 17 | 17 | 18 | 0 |
| Polls, short of their share | 0.7.0 | 743 | **113** | **106** | **105** | **84** | 3 |
| | Now, twice | 743 | **551; 460** | **556; 555** | **546; 550** | **552; 524** | 3 |
| Enrolment | 0.7.0, quiet | 121 | 121 | **0** | **26** | | **44** |
| | Now | 213 | | 174 | 229 | 172 | 12; **41; 82** |
| Changes of key | 0.7.0 | 257 | | **148** | | The generator ran out of descriptors | 7 |
| | Now | 204 | | 189 | | 195 | 8; **64** |
| Receipts, in thousands, quiet | 0.7.0 | Over 82 | 67 | 92 | 163 | 178 | See below |
| | Now | Over 115 | 91 | 101 | 144 | 212 | |

- **The origin's generator cannot send all that it offers.** It keeps 8,000 transfers open at most, and counts the rest as lost. While connections go unanswered it sent 18,000 to 30,000 a second, so a row of 8 times is about 3 to 4 at 200 KB, and every row is under 2 at 20 KB. What it leaves out would have met a full backlog in the kernel.
  The row "before this change" had no such bound. With it, 0.7.0 did not get through its warm-up at 20 KB in any of six quiet runs.
- Enrolments, changes of key and receipts are never given up, so their backlog must be served. At 8 times that alone needs 72 s for enrolment and 71 for keys, and "back" is when 99% were. One quiet run of enrolment on today's code printed nothing in 240 s, after a warm-up that overloaded it; that was not traced.
- The ledger was still being compiled, so its rows rise with time, and 8 times is about 4 of what it reached. No balance was wrong. At 8 times the p99 was 12 and 15 s.
- The best for polls includes the share's burst. The HTTP lanes take their part of the share by weight, at several times the cost, which leaves 74%.

A scheduler's doors were measured less well, since one core of it outruns the generator's five. It shared its core with busy loops.

| Door | 0.7.0 | Now |
|---|--:|--:|
| Joins a CPU-second, with 25,000 offered a second, on 0.59 and 0.35 of a core | | 17,000; 12,900 |
| The same on 0.2 to 0.28, quiet | **2,400; 5,300** | **8,100; 8,700; 7,900**; and 19,100 and 6,300 on the busy machine |
| All had joined, s after the loops ended | 16; 11 | 26; 24; 26 |
| Asks answered within 30 ms, as requests a second, on half a core that is offered 200,000 | **35,000** | **1,100**; 74,000 |
| Back 5 s later | No | No |

**Asks have no table yet.** The generator was itself 1 to 9 s late in today's runs, or its homes were pausing, and runs with `--cold` were lost before the overload began.

## An origin that turned everyone away

It read every request and answered every refusal. A refusal costs a third of a small transfer, and a connection more than one, so nothing was left for sending. Homes then gave up, and came back on new connections.

| Step, at 20 KB | Share of the best, at 2 and 4 times |
|---|--:|
| Before | 0.01; 0 |
| `Refusals`: they get 4% of the time. Beyond that one ends its connection, and no new ones are taken | 0.12; 0 |
| That, with connections that carry nothing counted too, and a generator that stays prompt | 0.62; 0.69 |
| That, and the core no longer refuses by the machine's figure, which only shards are told | 1.32; 0.43, in the same noise |

**The wrong guess** was that the second row showed the origin. It was three quarters busy, and the generator was drowning in its own connections.

The kernel's backlog is cut to 32 meanwhile: 4,096 that are taken slowly are all dead. Homes that are being served keep their connections, so playing comes before joining. A newcomer's rank counts only once it is through the backlog.
Shards are also told to give fewer turns while the machine is short, which is how homes hear when to return.

| Refusals' share, at 200 KB | Transfers a second at the cap | Share of the best at 2, 4 and 8 times |
|---|--:|--:|
| **4%** | 4,173; 3,872, with 900 lost in 5 s | 0.92 to 1.29; 0.77 to 0.96; 0.58 to 0.89 |
| 10% | 4,351; 4,322, with none lost | 0.55; 0.64; 0.56, on a faster core |

So it costs 4 to 10% in a mild overload, where homes whose connections were ended make new ones. Not built: shutting the door at 4%, and ending connections only at 10%. That would keep a root out for as long as a mild overload lasts.

## Tried at a scheduler, and not kept

- **Dropping hellos while asks are shed,** so that playing comes first. Joins fell from 4,294 a second to 454. The hellos themselves keep the queue standing, so none was ever answered.
- **Taking only 100 HTTP connections a second while a shard is 50 ms behind.** On one core, 0.7.0 at 50,000 requests a second made 35,000 to 48,000 polls by HTTP in 25 s and decided almost nothing, so late datagrams may feed a dearer load. The runs with the change were better, but no poll in them fell back, so it cannot have been the cause.

## Why the doors differ

| Door | The dear step | The rule |
|---|---|---|
| Asks | The answer | Drop what has waited, unread. A datagram costs next to nothing to drop. |
| Enrolment and keys, on one port | The handshake | Newest first. Nothing can be said before it. |
| Polls | Bytes of the cap | Lanes by weight, and a time to return in each answer |
| An origin | Sending, and for small transfers refusing too | By rank, and then by who is connected |
| Receipts | A log entry | A bound on entries that are not committed. Nothing is ever too late. |

Homes' pauses share `Backoff`, and differ in their longest. A change of keys backs off to 10 minutes where enrolment stops at one, since a home that is refused for good asks for good. A home whose key is retired during a crowd pays for that.

## What 0.7.0 seemed to have lost

**The origin's 4 to 11% at its cap.** At 2 MB it tells shards 437 transfers a second, where 0.6.0 told 477, and finishes 407 to 426 for 426 to 455. The 8% is the size of the [floor](reserving-egress.md) that a scheduler lends back, and the benchmark's stand-in for a shard lends nothing, as if it were dead. It was not run with one that does.
At 200 KB the core is the limit too: 4,474 to 6,453 Mbps, for 5,232 to 6,643. Part of that is the cost above. These runs took 5 s, with 100 to 2,000 files.

**The ledger's resent batches** were all in a trial's first second, in 0.6.0 too, when its sockets overflowed. Opening accounts meets no old account and no repeat, so we take it that both sides were compiling anew. The benchmark now offers a quarter of the rate for 2 s first.

| 2.75 million a second, quiet | 0.6.0 | Now |
|---|--:|--:|
| Batches resent, without the warm-up | 30,340; 13,202; 4,519 | 26,718; 13,802; 3,449 |
| With it | 4,142; 0; 0 | 0; 0; 0 |
| p99 without it, ms | 525; 130; 104 | 147; 138; 111 |
| With it | 303; 50; 34 | 49; 41; 45 |

The host took less CPU away in the later runs, so the p99 did not gain from the warm-up alone.

**Twice nginx** was not tried again. At 20 KB the kernel's `send` takes 26%, sealing 14%, checking a ticket and opening its transfer 14%, and asking what is unsent 5%.

## Left open

- A home [waits too long for its turn](knocks.md#with-every-shard-dead) once every shard is dead. The origin's cores now bear a flood, but its link does not, so the argument there stands.
- A film's viewer dials a silent origin five times a request. Waiting longer on one dial would take away the roots' lead in a long queue, and resting would refuse viewers after the origin is back. Neither was run.

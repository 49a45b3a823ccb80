# One queue for all tests

**Problem.** The tests took 42 minutes on 32 cores, and kept about three of them busy. Maven ran the modules one after another, each waited for its slowest
class, and the real-time tests of each module then ran in a round of their own.

**The roofline.** With a JVM for each group of classes and a third of the machine idle, a run took 13,700 CPU-seconds: 7.1 minutes of 32 cores. Compiling and listing add 55 s, and the full-size drill 80 s alone.
The vCPUs seem to be hyperthreads: the same test costs about half as much again when all are busy.

## Options

| Option | Result |
|---|---|
| Maven's `-T`, with Surefire's forks | Not built. A module's tests still hold up the modules above it, and nothing keeps cores for a real-time test. |
| A JVM for each class | 385 JVMs. A class that starts Ratis and TLS spends 25 to 30 CPU-seconds on cold code, so short classes are now gathered into jobs of a minute. |
| Long classes split by hand | Done for control's and the ledger's restores, which were also hard to read. The queue splits the rest by method, from recorded times. |
| One queue, admitting by recorded load | About 14 minutes. 17 cores were set aside and under half busy, while 70 to 130 threads queued on the other 15. Times recorded under load understate load, so the overload feeds itself. |
| **Admit by measured idleness, and let tests in virtual time take what is left on any core** | The tests ended after 13 minutes, with the machine over 90% busy from the first drill on. The static checks took 15 at idle priority, so they no longer yield. |

Tests in virtual time are a third of the CPU, and cannot fail for standing still. They run under `SCHED_IDLE`, which gives way at once. Tests that wait for threads do
not, since a thread that starves while it holds a lock would time them out.

**Whether it meets the mark of 12 minutes depends on the host.** On one, with every core busy, the same work took about 19,000 CPU-seconds and 15 minutes. On another it took 14,000 and 706 s with the packages' installation,
and 619 s without, once the queue had that host's times and 240 more tests. Only less work will gain more. A profile of the random trials is flat, with no method over 3%. The longest stories are `ReleaseTest` (646 s, with two builds)
and one method of `SuccessionTest` (559 s); the random trials take an eighth of the CPU. Compiling could also overlap the first drill.

`OriginOverloadTest.aQueueThatTheCapExplains...` failed once on four cores of its own: 2 of its 100 requests were turned away. By reading, they must be out within 0.8 s, of which it pauses for 0.5.
Its limits are unchanged. It now runs alone, and real-time tests get the JVM's usual optimising.

## What each smaller change gained alone

| Change | CPU-seconds before | After |
|---|--:|--:|
| Later optimising in test JVMs: `RestoreCatalogTest` | 78 | 62 |
| The same: `CommandLineTest` | 32 | 23 |
| The same: `OverloadTest`, a simulation | 116 | 100 |
| No optimising at all, for those three (not kept) | 78, 32, 116 | 56, 17, 161 |
| No optimising in Maven: one build | 111 | 71 |

The first four ran side by side on a busy machine, once each; the last pair at different loads. `ReleaseTest` is the longest story, and its simulations now run beside its other examples: 384 s became 201 s, at different loads.

## A wrong guess: nine cores for a drill

`DrillTest` keeps its full size from nine cores up, and I took that for what it needs. It moves 450 MB a second through AES-GCM and SHA-256.

| Cores, with the others busy | Refused or downgraded, per 100,000 | Against a limit of 1,000 |
|---|--:|---|
| 9 | 93,861 | |
| 16 | 94,528 | |
| 16, with 0.6.0 | 93,931 | So the new delivery core is not the cause |
| All 32 | | Passed twice |
| All 32, alone | 95,361 | The third run |

All five promises held each time. So it keeps the whole machine, and runs first. Only its first 80 s are held to time, and the others start while its receipts drain.
Saturated, a request cost 61 ms of CPU and 80% of the bytes were wasted: homes that are short of CPU do more work for less, which is a lead for the large drills.

## The drill's cold start

The failure on an idle machine showed that cores were not the whole cause. A drill that passes saturates all 32 for its first 3 to 6 s, and then needs a third of them. One that does not catch up in those seconds
never does. A packet cost 60, 92 and 116 µs on 9, 16 and 32 cores, which suggests contention: until it is optimised, Java code counts its branches and calls in memory that all lanes share.

| The fleet's JVM | Machine busy in the first seconds, % | Later |
|---|---|---|
| As it was, two runs | 92, 87, 63 (2 s each); 66, 87, 69, 45 | 33 to 42 |
| Optimising sooner | 53, 97, 97, 93, 77 | 31 to 41 |
| **Without those counts, as a real box runs** | 25, 53, 59, 58, 54 | 43 to 49 |

Each change ran once. It costs about a third more CPU once warm, since the optimiser knows less, and `Sizing`'s costs have not been measured again. Rehearsing whole requests before the start might give both.
The test's limits, workload and seed are unchanged.

**That is not shown to help.** The next full run failed the drill again, with 21,125 refused and 52,250 downgraded, and all promises kept. The hypervisor took 16 to 37% of the CPU while its viewers watched (`vmstat`'s steal), and 43 to 61% soon after,
against 0 to 6% in the trials above. The failure before it may have had the same cause: the machine was 88% busy, and the drill accounts for 72%. `LoadMeter` does not report steal, and should.
The deeper fault is that homes short of CPU do more work, so that a few bad seconds last for the whole drill. 0.6.0 does the same.

## Details, as of 0.7.0

A long class is spread over several JVMs, unless it has `@TestMethodOrder` or `@Execution`.

Where the cores are too few, or the system is not Linux, real-time tests run one at a time and alone.
They can fail on a machine that is busy with other work. A test without a `@Timeout` of its own gets 15 minutes. One that needs what
the machine lacks, such as IPv6 or namespaces, is skipped, and `./hearthcast test` prints why.

The known issues' scripts run side by side, one for every three cores,
each with its own network, mounts and processes. A script is ended after 7 minutes, or after 5 more than the "Takes N minutes" in its docstring.

# Drills of version 0.2.0

That version leased every segment at the shard, and moved it over TCP. [Drills](../../lab/docs/drills.md) describes the method.

## Results

Each row is one run, and all five promises held in every one. Machines saturated on purpose are under [overload](#overload), and so is the
one attempt on a thousand, which failed. Refused and downgraded are per 100,000 requests. "Simulator"
is `hearthcast sim` of the same file. The machines are virtual (AMD EPYC, 4 GiB a core), joined by tunnels that use their
own cores and add about 2 ms to a round trip; processors differ by up to a factor of two between them. "Busy" is the range
over the machines that ran homes, tunnels included, and "lag" is the worst thread's timer lateness at p99.

| Scenario | Boxes | Machines x cores | Shrink | Refused, downgraded | Simulator | Busy | Lag |
|---|---|---|---|---|---|---|---|
| two-crashes | 1,400 | 1 x 2 | 8 | 0, 0 | | 49% | 4 ms |
| calm | 28,000 | 1 x 4 + 3 x 8 | 32 | 0, 0 | 0, 0 | 34-43% | 1 ms |
| nine-pm | 28,000 | 1 x 4 + 3 x 8 | 32 | 0, 0 | 0, 0 | 36-56% | 2 ms |
| live-final | 28,000 | 1 x 4 + 3 x 8 | 32 | 0, 0 | 0, 0 | 41-50% | 4 ms |
| server-faults | 28,000 | 1 x 4 + 3 x 8 | 32 | 0, 0 | 0, 0 | 36-44% | 1 ms |
| server-faults | 28,000 | 5 x 8 | 32 | 0, 0 | 0, 0 | 29-56% | 7 ms |
| server-faults | 28,000 | 1 x 8 | 128 | 0, 0 | 0, 0 | 78% | 71 ms |
| collapse-alone | 15,556 | 1 x 8 | 128 | 6.3, 45,612 | 3.2, 45,806 | 43% | 1 ms |
| every-fault | 2,800 | 1 x 4 | 8 | 0, 4.7 | 0, 0 | 53% | 11 ms |
| three-storms-small | 4,200 | 1 x 8 | 8 | 28, 9,384 | 45, 9,878 | 23% | 0.3 ms |
| three-storms-small | 4,200 | 3 x 2 + 7 x 8 | 1 | 85, 10,178 | 45, 9,878 | 19-30% | 2 ms |
| three-storms-large, run 1 | 300,000 | 19 x 2 to 8 + 80 x 4 | 64 | 0.97, 6,400 | 0.56, 6,547 | 52-76% | 9 ms |
| three-storms-large, run 2 | 300,000 | 15 x 2 + 84 x 4 | 64 | **309, 13,778** | not run on that build | 66-83% | 93 ms |
| three-storms-large, run 3 | 300,000 | 15 x 2 + 84 x 4 | 64 | **300, 10,243** | 0.60, 6,333 | 60-88% | 112 ms |
| three-storms-large, run 4 | 300,000 | 3 x 2 + 16 x 4 + 80 x 7 | 64 | 1.5, 6,497 | 0.61, 6,320 | 39-61% | 12 ms |

Every request was checked. Leases and receipts were checked for one box in 10 for the 28,000-box runs (one in 20 for
nine-pm), one in 50 for three-storms-large, and for every box otherwise. `server-faults` lists `unsynced_lost` as not applied.
Each pair of figures comes from one build. `every-fault`, the single-machine `server-faults` and runs 2 to 4 of `three-storms-large` are recent; the others predate the
handling of overload.

`server-faults` on a single machine is its first 140 s, on 8 of 32 cores while other work used the rest. 18,000 viewers start at once there, on code that
is still being compiled; in the warm-up's first 25 s, 1 to 2% of requests get a lower rung. The downgrades in `every-fault` are 2 requests. Give a drill its machines to itself.

**Shrinking hides little.** At full size, `three-storms-small` moved 1.6 GB a second through seven machines. Against
the same scenario at an eighth of the size, the first segment took 0.85 s at the median in both, and copies were 9.9% of the bytes
played against 9.2%. Refusals were 120 requests against 39 and the simulator's 63, all of them in flight when a region lost 97% of its boxes or made later.

### A hundred machines

`three-storms-large` has been run four times, with `--server-hosts 19 --shrink 64 --sample 50`. Each server had its own machine, and the 40 ms between
regions was applied by the network, with `cross_region_rtt_ms` set to 0. **It agrees with the simulator on machines with cores to spare, and
missed by far, twice, on machines that saturated** when the west lost its boxes.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Viewers hold back | Never | For any standing queue | For a queue that does harm | The same (`cf6839d`) |
| Refused, downgraded | 0.97, 6,400 | **309, 13,778** | **300, 10,243** | 1.5, 6,497 |
| Cores of a scheduler's machine | | 2 | 2 | 4 |
| Those machines busy: mean, peak | | 53-72%, 81-100% | 47-72%, 89-100% | 24-41%, 38-87% |
| Cores of a home machine | 4 | 4 | 4 | 7 |
| Those machines busy: mean, peak | 52-76% | 66-83%, 91-100% | 60-88%, 93-100% | 39-61%, 55-81% |
| Home machines that said `SATURATED`, of 80 | 0 | 31 | 35 | 0 |
| Timer lag at p99: median machine, worst | 9 ms at worst | 26, 93 ms | 28, 112 ms | 2.5, 12 ms |
| Decisions at p99 | | 234 ms | 413 ms | 67 ms |
| Asks a request | | 1.58 | 1.64 | 1.42 |

Runs 3 and 4 have the same rules for congestion and four threads of homes on each machine, so the misses go with a shortage of cores. Run 4 enlarged the schedulers' and the homes'
machines together, and does not say which mattered. Nor does it show that today's build is as cheap as the first: run 1 was clean on four-core home machines, and
its servers used less (below). The two builds have not been run on the same machines.

Besides the three storms, run 4 had these faults. The counts are requests in all regions.

| Time | Fault | What followed |
|---|---|---|
| 77 s | Power cut on a scheduler's machine; started again at 101 s | From 77 to 116 s, 12 refused and 3,218 downgraded of 2.25 million |
| 98 s | The ledger leader's machine destroyed; a new one started at 143 s | A new leader within a second; the new replica caught up in 6 s |
| 204 s | The south cut off from all other regions, the origin and the ledger for 12 s | None refused and 245 downgraded of 943,000; its receipts waited. Live viewers were 12 s behind, so a longer cut would reach them. |

Both restarted servers rejoined with the same command. Run 1 had the same faults, and neither its power cut nor its partition cost a request. Runs 2 and 3 had the first two; their
partition came after the last request, to judge by the gap in the south's receipts at about 240 s. The simulator's figure is for the same scenario with a scheduler
and a ledger replica killed at similar times, and no partition. [Schedulers alone](scale.md) have been run at fourteen million boxes.

| Mean cores used | 28,000 boxes (live-final) | 300,000 boxes, run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|---|
| All schedulers | 0.47 | 2.70 | 3.69 | 3.73 | 3.49 |
| All ledger replicas | 0.33 | 0.77 | 1.14 | 1.06 | 1.16 |
| All control replicas | 0.04 | 0.05 | 0.08 | 0.08 | 0.08 |
| Origin | 0.04 | 0.17 | 0.40 | 0.31 | 0.29 |
| All fleets | | | 113 | 113 | 128 |

Every kind of server used 1.3 to 1.7 times as much in run 4 as in run 1, control included, which suggests slower machines but does not prove it. A scheduler's
process is about a quarter of its machine's load; the rest is outside it, in the tunnels and the kernel.

## Overload

When machines cannot keep up, viewers get lower rungs, then some are refused, and the promises hold.
"Before" is commit `ef2fa70`, which has none of that.

**One starved core.** 7,800 homes need half a core. For 25 s, busy loops leave them less:

```
tools/starve scenarios/drill/starved.toml --out out/starved --loops 4
```

| Share of the core | Timers late, p99 | Refused | Asks a request | Refused before | Asks before |
|---|--:|--:|--:|--:|--:|
| 1/3 | 113 ms | 0% | 1.1 | 86% | 12.2 |
| 1/5 | 257 ms | 19% | 1.2 | 95% | 6.6 |
| 1/9 | 385 ms | 62% | 1.1 | 100% | 3.2 |
| 1/21 | 778 ms | 94% | 1.0 | 100% | 1.7 |
| 1/41 | 2,982 ms | 100% | 1.0 | not run | |

The figures are for requests made from 5 s into the squeeze until 4 s before its end, on an Intel Xeon virtual machine. Refusals end within 5 s
of the squeeze, and downgrades within about 25 s. The deadline held in every run; before, it broke at 1/21.

**24 one-core machines**, with 2,137 boxes each, 3 two-core machines for the servers, and a live stream that 18% of the viewers join.
`one-core.toml` is the second row, run with `--shrink 128 --server-hosts 3 --sample 50`; the others scale its viewers, cap and link. The build
is `a8991b1`, whose viewers lowered their rungs sooner. Busy is the median home machine, about two thirds of it outside the fleet's process.

| Viewers on each | Busy | Refused, downgraded | Mean kbps | Asks a request | Before: refused, downgraded | kbps | Asks |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 344 | 56% | 0, 17 | 4,000 | 1.04 | 0, 13 | 4,000 | 1.15 |
| 700 | 90% | 406, 10,781 | 3,665 | 1.05 | 47,192, 6,305 | 1,887 | 9.4 |
| 1,100 | 97% | 3,226, 45,760 | 2,421 | 1.08 | 92,523, 1,573 | 243 | 11.6 |
| 2,200 | 100% | 20,825, 63,851 | 1,002 | 1.29 | not run | | |

All five promises held, and no lease named a segment that its box did not hold. Before, 32 and 311 did in the second and third rows, and the
third broke the deadline.

With 344 viewers each, one server machine lost power for 20 s, and with it two of the six schedulers and a replica each of the ledger and control.
It rejoined with the same command; 3.3 were refused and 433 downgraded, most of them on two of the home machines.

### A thousand machines

`three-storms-huge` ran once, on a build older than "before", for 240 s at shrink 128, on 64 server machines and 936 machines of one core. It has
2,000,000 boxes but only 322,000 viewers, a fifth of the usual audience for that fleet. **It did not meet the mark, and has not been repeated.**

| | Drill | Simulator |
|---|---|---|
| Refused per 100,000 | 57,886 | 0.11 |
| Downgraded per 100,000 | 4,218 | 545 |
| Verified, slots, credit, cap | Kept; leases and receipts checked for one box in 100 | Kept |
| Deadline | Broken: 1,442 of 18,160,097 requests ended late | Kept |

The median home machine was 99.7% busy from the first second, while its fleet process got 0.26 of the core; the rest went to the network's
tunnels, the kernel and the hypervisor. It had 344 viewers, but hundreds of peers. Viewers sent 6.5 asks a request and service never recovered, much as in
the "before" columns above. So **the quality of service at two million boxes is unmeasured**.

What did scale: every host was ready within 40 s of being started and finished its part, the ledger's twelve replicas used 2.9
cores together and returned every sampled balance correctly after being killed, and control used 0.11.

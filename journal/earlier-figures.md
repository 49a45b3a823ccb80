# Figures of earlier builds

The manual gives only figures of the current release. These stood in it until 0.7.0, and were not measured again.
Counts are per 100,000 requests, and bold missed its target. **Unless it names another release, a figure is of a build leading up to 0.3.0.**

## Scenarios

Each is `./hearthcast sim SCENARIO.toml --seed N --no-record`, on reference scenarios of 5,600 to 28,000 boxes that do not ship with the project.
Hearthcast's figures are the worse of the scenario's own seed and seed 102 (a star marks 102 alone), and every run kept the five promises. The rival is
[`tracker`](../lab/docs/baselines.md), on seed 101. Releases [start on an upper rung sooner](bad-worlds.md#starting-high-on-thin-evidence) than that build, so they may refuse a little more.

| Scenario | Refused | Downgraded | Target | Rival | Also |
|---|--:|--:|---|---|---|
| final-big | 0 | **2,006** | 1 / 2,000 | 2.0 / 1,002 | |
| final-short | 0 | 428 | 1 / 500 | 0 / 228 | |
| homes-live-final* | 0 | **625** | 1 / 400 | 0 / 314 | |
| homes-collapse | 0 | 31,418 | 1 / 32,000 | 0 / 26,963 | **2,869 kbps** against 2,900 |
| double-storm | 7.8 | 9,939 | 10 / 16,000 | 51 / 13,452 | |
| rough-storm | 14.6 | 13,046 | 30 / 18,000 | 65 / 17,224 | |
| uplink-slump | 0 | **26,018** | 1 / 25,000 | 4.4 / 22,858 | |
| homes-crowded* | 0 | **323** | 1 / 300 | 0 / 45 | |
| launch-day* | 0 | 11,320 | 1 refused | 0 / 47,261 | 3,592 kbps against 3,400; the rival has 2,299 |
| slow-lines | **2.5** | **543** | 1 / 500 | 0 / 474 | |
| homes-calm | 0 | 9 | 1 / 20 | 0 / 8 | 0.95 scheduler datagrams a request; the rival has 4.35 |
| homes-nine-pm | 0 | 9 | 1 / 100 | 0 / 3 | |
| homes-schedulers-fail | 0 | 16 | 1 / 100 | 0 / 8 | |
| live-sharp | 0 | 51 | 1 / 100 | 0 / 4 | |
| small-caches | 0 | **448** | 1 / 100 | 0 / 0 | Copies are **23%** of what is played, against 10% |
| bad-deploy, live-close, many-channels, walled | 0 | 9 at most | 1 / 100 | 0 / 2 at most | |
| collapse-neighbours | **10.1** | 615 | 5 refused | | |

**One whole region of 778,000 boxes in the storms refused 446** (target 10) and downgraded 6,200. That run was stopped before the promises could be judged.
A sixth of the region, with 0.6.0, refused 8.7, downgraded 910 and kept them.

No scenario in the table takes more than 5 asks a request in its worst second. In homes-calm the median first segment takes 0.81 s, and the tracker's 1.76 s.

**The tracker refuses four times as much in the double storms, but downgrades less in most other scenarios.** It keeps no slots or credit, and authenticates nothing.

## Random faults and worlds

`sim --random` broke no promise on 10,000 seeds, but **56 runs recovered late** (target 50). With a build of 0.4.0, one of 2,004 did.

`worlds` on seeds 80,000 to 80,269 gave 227 worlds in which the lowest rung fits twice over. All kept the promises.

| Worlds that | Count | Target |
|---|---|---|
| Refused at most 20 above the bound | **209, 92%** | 95% |
| Refused at most 1,000 above it | **225, 99%** | 100% |
| Downgraded at most 500, where the top rung fits twice over | **50 of 89, 56%** | 95% |

## Drills

Real processes on virtual machines of two cores (one in the last row), one run each, without the warm-up. All kept the five promises.
The target is twice the simulator's figures plus 20.

| Scenario, `--shrink` | Machines for homes + servers | Refused / downgraded | Simulator | First segment, s (simulator) | Homes' machines busy: median, range |
|---|--:|--:|--:|--:|---|
| homes-calm, 512 | 45 + 2 | 1.4 / **144** | 0 / 9 | 0.61 (0.81) | 38%, 31 to 55 |
| homes-live-final, 512 | 55 + 2 | 1.2 / 761 | 0 / 625 | 0.49 (0.60) | 52%, 38 to 64 |
| homes-collapse, 64 | 40 + 3 | 0 / 30,767 | 0 / 31,418 | 0.45 (0.57) | 42%, 34 to 55 |
| final-big, 256 | 60 + 3 | 0.2 / 2,797 | 0 / 2,006 | 0.32 (0.28) | 49%, 34 to 63 |
| homes-hundred-light, 1024 | 100 + 8 | 11 / 4,952 | 0 / 3,277 | 0.44 (0.39) | 60%, 48 to 80 |
| The same, with faults | 100 + 8 | **159** / 6,213 | | 0.44 | 60%, 43 to 77 |
| homes-hundred, 256: overloaded on purpose | 100 + 8 | 2,039 / 69,472 | Target: 5,000 refused | 0.47 | 88%, 81 to 95 |
| Two million boxes, with faults, 1024 | 960 + 37 | **50** / **2,124** | 0 / 845, without faults | 0.45 (0.39) | **62%**, 25 to 90 |

**The faults** were a power cut at a scheduler, the loss of a ledger's machine, and a region cut off for 15 s, which had four in five of the refusals.
On 108 machines, **0.3% of its requests were still refused** ten seconds later.

**The two million boxes** had 90,000 viewers and a live crowd of 20,000, a hundredth of [the full audience](../docs/sizing.md). Their leases and receipts were sampled.

## Weak spots

| Case | Result |
|---|---|
| A lowest rung of about 5 Mbps or more, with slow boxes or small caches | Too few boxes hold each run. The worst worlds refused 23,000 to 91,000, and one of them 40,000 with a build of 0.4.0. |
| Most boxes leave or slow down at once, under players that read nothing ahead | Rungs that were already promised cannot be delivered: a few hundred to 3,000 refused. With 0.7.0, [two such worlds](blind-players.md#where-it-ended) refused 0 and 620 above the bound. |
| Homes whose processor is full | More play the lowest rung than need to. Without a buffer, the first seconds of a sudden overload are mostly refused. |

## Real boxes behind routers

`tools/homes/run TRIAL` puts `box` processes in network namespaces, behind nftables routers on 20 Mbps lines, and checks every segment; `--help` lists the trials. Each figure is one to three runs on a busy
32-core virtual machine. The first three rows are of a build of 0.3.0, and the rest of 0.5.0; a star marks one of 0.4.0, on a calm machine.

| Trial | Result | Target |
|---|---|---|
| Port-restricted routers; symmetric with IPv6; five minutes idle | All segments from peers, none failed | 98% |
| Five kinds mixed | **87** to 99% from peers on demand, and 95% live; none failed | 90% |
| Routers rebind | None failed; 62% from peers meanwhile | None failed |
| A box fills its uplink while it plays live | Verified goodput **86.5%**, and 90.0% on a calmer machine | 90% |
| Its footprint | **0.14 cores** and **131 MB**; on demand*, **142 MB** | 0.07 cores, 128 MB |
| The household meanwhile | Round trip up 13 and 18 ms at p95; its own upload keeps 92 to 94%* | 20 ms; 85% |
| Its own upload behind 5 ms of buffer, 10 ms, or CoDel | It keeps 82%, 93% and 91%. | 80% |
| The box alone behind those | Goodput 88%, 84% and 74%, for at most 0.17 cores. Over the whole of the last, it sent only **42%**. | 70% |
| 100 ms and 1% loss | **73%** of the line | 75% |
| A route 15 or 60 ms longer | It sends 93% and 85%, 20 s later | 80% |
| MTUs down to 1,280; a lost notice; a copied punch; a carrier's NAT, with hairpinning or without; up to four routers in a row | All segments from peers | 95 to 100% |

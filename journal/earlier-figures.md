# Earlier figures

The manual gave these until 0.5.0. They stand here as it had them, as evidence; "this release" and "the README" mean those of that time. The [current figures](../docs/results.md) replace them where they overlap.
Counts are per 100,000 requests, and a figure in bold misses its target. They were measured on 0.3.0 and the builds before it, unless they name e04b115a, which has most of 0.4.0's fixes, or say otherwise. Rows that compare themselves with 0.4.0 are of early builds of 0.5.0.

## Scenarios

Each is `./hearthcast sim SCENARIO.toml --seed N --no-record` at 99ba6518, on reference scenarios of 5,600 to 28,000 boxes, which do not ship with the project. The simulator is deterministic, so
the hardware does not matter. Hearthcast's figures are the worse of the scenario's own seed and seed 102 (a star marks 102 alone), and every run kept the five promises. The rival is
[`tracker`](../lab/docs/baselines.md), on seed 101. The README has both rivals, on smaller scenarios. 0.3.0 and later [start a title on an upper rung sooner](bad-worlds.md#starting-high-on-thin-evidence) than that build and the worlds' below, so they may refuse a little more.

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

**homes-region, one whole region of 778,000 boxes in the storms, refused 446** (target 10) and downgraded 6,200, at db2ae04. It refused nothing until half its boxes left. The run took
over two hours and 56 GB, and was stopped while receipts drained, so the promises were not judged. An eighth of it, on two shards of full size, refuses nothing at e04b115a, downgrades 2,705 and keeps the five promises.

None in the table takes more than 5 asks a request in its worst second. In homes-calm the first segment takes 0.81 s at the median, and the tracker's 1.76 s.

**Hearthcast refuses under a quarter of what the tracker does in the two double storms, but downgrades more in most other scenarios, and refuses more on slow lines.** The rival keeps no slots or
credit, and authenticates nothing.

## Random faults and worlds

At 27108cc, `sim --random` on seeds 500,000 to 509,999 broke no promise. **56 of those 10,000 runs recovered late** (target 50): in 50 the top rung was not back 40 s after the last fault,
in 3 service was not, and in 3 receipts were still waiting after 120 s. With 0.4.0's fixes to recovery, 2,004 other seeds broke no promise, and one recovered late.

`worlds` ran once at its full size, on seeds 80,000 to 80,269, shortly before 0.3.0. It left out 43 worlds in which the lowest rung does not fit twice over. The other 227 kept the promises.

| Worlds that | Count | Target |
|---|---|---|
| Refused at most 20 above the bound | **209, 92%** | 95% |
| Refused at most 1,000 above it | **225, 99%** | 100% |
| Downgraded at most 500, where the top rung fits twice over | **50 of 89, 56%** | 95% |

With a draft of 0.4.0's fixes for surges and cold fleets, `worlds --boxes 300 --seed 500001 --count 150` ran 127 worlds. Eight refused over 20, which is the README's one in sixteen.

## Drills

Real processes on virtual machines, one run each, on builds from 8c691d77 to 99ba6518. All kept the five promises. Homes ran on two-core machines, and on one core in the
last row; speeds differ by up to a factor of two, and their tunnels take part of each. The target is twice the simulator's figures plus 20.

| Scenario, `--shrink` | Machines for homes + servers | Refused / downgraded | Simulator | First segment, s (simulator) | Homes' machines busy: median, range |
|---|--:|--:|--:|--:|---|
| homes-calm, 512 | 45 + 2 | 1.4 / **144** | 0 / 9 | 0.61 (0.81) | 38%, 31 to 55 |
| homes-live-final, 512 | 55 + 2 | 1.2 / 761 | 0 / 625 | 0.49 (0.60) | 52%, 38 to 64 |
| homes-collapse, 64 | 40 + 3 | 0 / 30,767 | 0 / 31,418 | 0.45 (0.57) | 42%, 34 to 55 |
| final-big, 256 | 60 + 3 | 0.2 / 2,797 | 0 / 2,006 | 0.32 (0.28) | 49%, 34 to 63 |
| homes-hundred-light, 1024 | 100 + 8 | 11 / 4,952 | 0 / 3,277 at db2ae04 | 0.44 (0.39) | 60%, 48 to 80 |
| The same, with faults | 100 + 8 | **159** / 6,213 | | 0.44 | 60%, 43 to 77 |
| homes-hundred, 256: overloaded on purpose | 100 + 8 | 2,039 / 69,472 | Target: 5,000 refused | 0.47 | 88%, 81 to 95 |
| Two million boxes, with faults, 1024 | 960 + 37 | **50** / **2,124** | 0 / 845, without faults | 0.45 (0.39) | **62%**, 25 to 90 |

The figures leave out a warm-up, in which every viewer starts within 4 s and the machines are full. Many machines' timers ran over 30 ms late at p99 with it counted, which the drill calls saturated.

**The faults,** at the peak: a scheduler's machine lost power for 15 to 30 s, a ledger's machine was destroyed and replaced, and one region's homes were cut off from all others, servers included,
for about 15 s. The first two cost next to nothing. The cut region had about four in five of all refusals, or more. Ten seconds after the cut its refusals had stopped on 997 machines, but on 108 **0.3% of its requests were still refused**, tailing off over a minute.

**The two million boxes** are homes-hundred's kinds of box and its three storms, in 18 regions, with 90,000 viewers and a live crowd of 20,000. That is a fourteenth of [the full audience](../docs/sizing.md) for each box, and a hundredth of it in all.
Schedulers used 6.8 cores, and the ledger's 15 replicas 3.6. Service took 50 s to settle after the start. Leases and receipts are sampled above 30,000 boxes.

## Known weak spots

World 70252, the gateway, the origins and all figures of a calm machine were measured with most of 0.4.0's fixes.

| Case | Result |
|---|---|
| A lowest rung of about 5 Mbps or more, with slow boxes or small caches | The worst worlds, which have refused 23,000 to 91,000; world 70252 refuses 40,000. Too few boxes hold each run, and a copy is no quicker than they are. |
| Most boxes leave or slow down at once, under players that read nothing ahead | Rungs that were already promised cannot be delivered: a few hundred to 3,000 refused |
| Homes whose processor is full | They play the lowest rung. A sudden overload is mostly refused for 10 to 30 s. |
| A gateway that is starved of CPU | At a load of 300 on 32 cores, 2 of 72 requests were silent for up to 7.5 s, against 7. On a calm machine the audit's slowest answer took 6.7 s. |
| Origins that crash in turn, on a busy machine | A live channel has frozen for 11 s, against 8, much of it while the only origin left was starting. On a calm one it took 5.7 s. |
| Boxes that have just restarted, on a busy machine | Their first uploads stall for about 0.4 s, and a viewer may take three segments from an origin. That can break the upgrade audit's limit of 5% of a title: it has measured up to 9%, and held on a calm machine. |
| A shared link that is suddenly overloaded | More than the excess is refused for about 12 s, and for 30 s behind a queue of seconds |

## Real boxes behind routers

`tools/homes/run TRIAL` puts `box` processes in network namespaces, behind nftables routers on 20 Mbps lines, and checks every segment. A star marks one run at e04b115a on a calm
32-core virtual machine; the others are one to three runs on a busy one. The trials of a full uplink have four viewers and ten minutes to warm up, and their players retry.
The starred figures predate wide packets.

| Trial | Result | Target |
|---|---|---|
| Port-restricted routers; symmetric with IPv6; five minutes idle | All segments from peers, none failed | 98% |
| Five kinds mixed | **87** to 99% from peers on demand, and 95% live; none failed | 90% |
| Routers rebind | None failed; 62% from peers meanwhile | None failed |
| A box fills its uplink while it plays live | Verified goodput **86.5%**, and 90.0% after 100 s on a calmer machine; 0.4.0 has 74% | 90% |
| Its footprint | **0.14 cores** and **131 MB**, and **0.11** and 127 in the shorter run; 0.4.0 has 0.16 and 139. On demand*, **142 MB**. | 0.07 cores, 128 MB |
| The household meanwhile | Round trip up 13 and 18 ms at p95; its own upload keeps 92 to 94%* | 20 ms; 85% |
| Its own upload behind 5 ms of buffer, 10 ms, or CoDel | It keeps 82%, 93% and 91%. An earlier build once left it **33%** behind 5 ms. | 80% |
| The box alone behind those | Goodput 88%, 84% and 74%, for at most 0.17 cores. Over the whole of the last, it sent only **42%**. | 70% |
| 100 ms and 1% loss | **73%** of the line; 0.4.0 has 72% | 75% |
| A route 15 or 60 ms longer | It sends 93% and 85%, 20 s later | 80% |
| MTUs down to 1,280; a lost notice; a copied punch; a carrier's NAT, with hairpinning or without; up to four routers in a row | All segments from peers | 95 to 100% |

## Schedulers

**The figures for origins and for four schedulers were measured on 0.3.0 and the builds before it,** so they predate 0.4.0's fixes. Side by side with 0.3.0, builds with part of those fixes made about 7% fewer
transfers a CPU-second at an origin, and no fewer requests at a scheduler. Later fixes then took about 9% of a scheduler's. Three runs each [settle neither loss](cost-of-fixes.md).

On a 32-core AMD EPYC virtual machine with JDK 25 and `net.core.rmem_max` at 4 MiB. A run is *held* if p99.9 is within 30 ms, and only a held run
is a result. No grant was wrong. Most requests need no ask, since a pool lasts for a run.

| `homes`, three runs | Requests a second | Asks a second | Requests per CPU-second | Asks per CPU-second | p99.9, ms |
|---|--:|--:|--:|--:|--:|
| One shard, 356,000 boxes | 70,000 | 6,800 | 58,000 (not held); 74,000; 80,000 | 5,600; 7,100; 7,700 | 185; 4.5; 4.2 |
| One shard of 0.4.0, with that release's probes, announcements and polls, 204,000 boxes | 40,000 | 16,100 | 35,000; 51,000; 56,000 | 14,000; 20,700; 22,600 | 13; 4.0; 4.5 |
| Four schedulers, with no probes, other channels or polls, 779,000 boxes, one scheduler killed | 153,000 | 18,500 | 132,000; 129,000; 128,000 | 16,000; 15,600; 15,400 | 21; 20; 20 after the kill |

The first row is a build of 0.5.0 from before subscribed relays. It took turns with the second, and the host was short of CPU during the first run of each.
The third row's mix is lighter, so it cannot be compared with them.

A box takes 1.3 to 1.5 KiB with its viewers' grants, and an ask takes as many steps with 778,000 boxes and a crowd of 400,000 [as in a town](region-size.md).

**Where we lose.** One core of the same machine gives these replies per CPU-second: a UDP echo in C with batched calls, 159,000 to 220,000; Debian's opentracker with one
worker, 135,000 to 157,000 with 2 peers and 111,000 to 144,000 with 30; and a lease script in Redis, 24,000 to 44,000. So a scheduler places about half as many requests as opentracker
answers, where the goal is twice as many, and a twentieth as many asks. Over half of its CPU is the kernel's. Unlike a tracker, it sends notices that open
routers, and serves the directory over HTTP. The journal has every run, [on one shard](placement-speed.md#with-probes-announcements-and-polls) and [on four schedulers](placement-speed.md#after-pools).

## Origins

```sh
./hearthcast bench origin                           # beside nginx, if that is installed; then at an 8 Gbps cap
./hearthcast bench origin --cores 1 --overload 3    # three times its best rate, whatever it tells the shards
```

A thousand homes keep their connections, and fetch files by Zipf over loopback. nginx 1.22 serves the same files by TLS 1.3 with OpenSSL 3.0,
taking turns with the origin on one core (`--cores 1`) of a 32-core AMD EPYC machine that other work kept saturated. A *cold* file is asked for
once, and is in the kernel's cache but not the server's. Each figure is one run.

| Transfers per CPU-second, in times nginx's | Cached | Cold |
|---|--:|--:|
| `--segment-kb 20 --rate 10000 --files 10000` | 0.97 | 0.71 |
| `--segment-kb 200 --rate 2500 --files 3000` | 1.59 | 1.08 |
| The same on four cores | 1.53 | 0.87 |

On an idle machine the origin made 13,600 a CPU-second at 20 KB and 4,700 at 200 KB (medians of three). Four cores sent 7.8 of a cap of 8 Gbps.

At three times overload (`--seconds 5 --files 2000`, on an otherwise idle virtual machine whose host is shared), an origin finished 0.75, 0.79 and 0.88 of its
best rate within a second. It turned all the rest away, 99% of them within 17 ms. The targets, twice nginx and 0.8 in every run, are missed.

A freshly started origin needs about ten seconds of load to reach its speed. Readers on slow lines cost more than loopback's, and have not been measured.

## Publishing

Two origins and the publisher shared one half-loaded 32-core machine.

| Job | Took |
|---|---|
| `publish --library`: 300 titles of five 50 KB segments; the same again, unchanged | 4.1 s; 1.3 s |
| `publish` of 96 MB through a 12 Mbps proxy, cut for 6 s, then killed and run again | 101 MB on the line |
| `publish --live` against the demo, from a finished 1 MB segment to its index on the origin's disk | Median 22 ms, at most 38, of 21 |
| An empty origin, from its start until healthy: 5,300 small titles, 17,206 segments | 10 s |

## The ledger

`./hearthcast bench ledger` runs three replicas with fsync on and 14M accounts, and finds the highest rate held for 60 s with p99
within 100 ms, through a snapshot. `--rate R` holds one rate. The load comes from another process and 1,024 addresses, on a fixed
schedule, in batches of 5.2 receipts with 1% repeats. Every verdict and balance is checked, again after killing all replicas.

These figures were measured on 0.3.0 and the builds before it. At `--rate 2750000 --boxes 4000000`, a build with part of 0.4.0's fixes credited about 6% fewer receipts a CPU-second than 0.3.0,
which three runs each do not settle, and restarted 1.3 s later.

Three runs of `--rate 4200000 --seconds 25`, on one 32-core AMD EPYC virtual machine shared with the load. That is about its limit:

| Measure | Median | Range |
|---|---|---|
| Receipts per CPU-second, all replicas | 391,000 | 351,000 to 405,000 |
| p99 | 104 ms | 87 to 1,078 ms |
| All three killed, until it answers (files in the page cache) | 24 s | 13 to 28 s |

On three 8-core virtual machines with 2M accounts and the load on a fourth, one search held 369,000 receipts a second for 15 s. No machine was over 45% busy, and their tunnels are the likely limit.
At 260,000 a second, the leader's power was cut, and later its successor was cut off. The longest silence was 1.1 s, and all 26 million receipts were counted once.

On a busy 32-core Xeon, version 0.2.0 took 6 s for an export, 11 s for a backup, 12 s to refill a wiped replica and 23 s for a restore.

## Power cuts on separate machines

This was measured before 0.4.0. Three virtual machines (2 AMD EPYC cores, ext4) each ran a ledger and a control replica, near their limit. A fourth, with 4 cores, ran:

    hearthcast bench ledger --cluster DIR --rate 300000 --boxes 1000000 --seconds 170 --threads 3

Power was cut, dropping unflushed writes, to the leader, to a follower, and three times to all three; once a disk was emptied too. The run
shows safety, not speed: receipts waited up to 111 s.

| | |
|---|---|
| Receipts credited | 56,226,961 |
| Balances that differed from what was acknowledged | 0 of 1,000,000 |
| From the leader's cut to the next leader | About 1 s |
| From one replica's start to caught up | 9.3 and 10.0 s |
| From the start of all three to serving | 14.3, 16.5 and 20.6 s; 8.7 s without load |

## Real players

VLC and mpv play a film from the origin on a line of 1.15 times its rate, in segments of 4 and 10 s, stalling
about as little as from nginx. From boxes, at 1.2 times, VLC stalled for up to 4 s in 30.

`tools/shortage/run --out DIR` plays rungs of 4, 2 and 1 Mbps in real players with default settings, through 40 s at
1.8 Mbps each. These figures were measured on 0.3.0 and the builds before it, on a busy virtual machine:

| Player | Runs that stalled | Chooses the top again within |
|---|---|---|
| hls.js 1.7.5 | 0 of 10 | 15 s |
| Shaka Player 5.3.8 | 0 of 10 | 16 s |
| Shaka, with `--shortage-s 85` | 0 of 10 | 20 s |
| hls.js 1.4.14; with a fixed quality; Chromium's own player | 0 of 2 each | 2 s; never left it; 3 s |

After a sudden cap (`tools/shortage/sudden`), hls.js stepped down in 9.1 to 9.7 s in four runs. Of twenty scripted players that joined a live stream on a cap of
three streams, none stalled for 2 s in three runs on equal lines and three on mixed ones. Starts took 4 to 9 s. On equal lines, 16% to 61% of the last segments
were on the lowest rung, and on mixed lines nearly all. There are no such figures for GStreamer, and Safari, ExoPlayer and televisions have never been tried.

## The directory, on an early build of 0.5.0

What servers sent one real box, headers included, with 72 schedulers, 40 origins and 22 ledger groups listed. One run each.

| | 20,000 titles | 200,000 titles | 14 million homes in five minutes, by arithmetic |
|---|--:|--:|--:|
| A first start, with enrolment | 14 KB | 13 KB | 5.4 Gbps |
| A look-up of a title | 0.9 KB | 0.8 KB | 0.3 Gbps |
| The poll after one title is unpublished | 1.0 KB | 1.4 KB | 0.5 Gbps |
| The poll after `popularity` | 0.8 KB | 1.0 KB | 0.4 Gbps |
| The box's memory, with an empty cache | 105 MB | 105 MB | |

An enrolment or a change of key costs control one TLS handshake, on any of its three replicas. Revoking 100,000 boxes from a file took 9 s with nine servers on three cores.
Each further revocation then sends a server about 27 KB.

## In short: 0.3.0 and earlier

- **An origin** (`bench origin`) made 13,600 transfers of 20 KB a CPU-second, or 4,700 of 200 KB, and sent 7.8 Gbps on four cores. That is **0.7 to 1.6** times nginx, against a target of 2.
- **A ledger group** (`bench ledger`) with 14 million accounts credited 4.2 million receipts a second on one machine, with a p99 of 87 to 1,078 ms. Across three machines with slow tunnels it held 369,000. Power cuts lost none of 56 million.
- **Four schedulers** with 779,000 boxes, under a lighter mix, answered within 21 ms at p99.9 after one was killed.
- **Real players** (`tools/shortage/run`): hls.js and Shaka did not stall in ten shortages of 40 s each, and chose the top rung again within 16 s.
- **Drills** of three storms on real processes refused 11 on 108 machines, and **159** with machines failing. Two million boxes on 997 machines, with faults and a small audience, refused **50**. All kept the promises.
- **A whole region** of 778,000 boxes, simulated in those storms, refused **446** against a target of 10, and its promises were not judged. An eighth of it later refused nothing.
- **Random faults** (`sim --random`) broke no promise in 10,000 simulations.

# The marks of 0.5.0

Each target that was set for this release, as met or missed. A pair is refused / downgraded per 100,000. Most figures are from the build that finished the feature, and were not taken again.
**†** marks a figure from 63bc2380, whose [changes for joiners](joiners.md) were then reverted. The release probably downgrades more there.

## Wrong answers and losses

| Mark | Figure | |
|---|---|---|
| The 35 known ones and five more have a passing test, or are limits | The household's share on short buffers stays open. [Limits](../docs/limits.md) and [known issues](../docs/known-issues.md) have what is left of the others. | Mostly |
| Someone else tries to break each of the six designs | 13 finds fixed at once; their fixes had no tester | Mostly |
| The earlier cases on real processes hold | 180 of 191 on a busy machine, some as adapted copies. Three known issues and `read_ahead_exceeds_limit` broke, and seven could not run. | **Missed** |
| [A running 0.4.0 upgrades; every release's data opens](upgrades-to-0.5.0.md) | No request refused, and nothing lost. Old viewers took more from origins than the audit allowed. | Met, but for that |
| Publishing and the gateway have less code | 23,800 lines against 17,500, with low latency and automatic streams | **Missed** |

## Live

| Mark | Figure | |
|---|---|---|
| `crowd-close` 5 / 12,000 | 0 / 14,110 † | **Missed** |
| `crowd-medium` 5 / 12,000 | 0 / 10,363 | Met |
| `crowd-dense` 20 / 25,000 | 46 / 27,128 †. It refused none before [the changes for joiners](joiners.md). | **Missed** |
| `half-region` 1 / 900 | 0 / 1,840 before relays subscribed, and not run at its size since | **Not shown** |
| `final-huge` 1 / 1,500 | 0 / 3,987, likewise | **Missed** |
| `final-huge-announced` 1 / 500 | 0 / 723 † | **Missed** |
| `final-low-latency` 5 / 2,000 | 0 / 25; live alone 0 / 129 | Met |
| `final-low-latency-outage` 100 / 16,000 | 0 / 1,202; live alone 0 / 8,090 | Met |
| At most one bid at an origin for each request | 0.20 to 0.84 in four scenarios †; once 1.01 | Mostly |
| 3.5 s behind the encoder, with no stall | Medians of 2.4 to 3.3 s; 3.5 to 3.7 after slow starts | **Not reliably** |
| Within 1 s of nginx on whole segments | 0.28 and 0.35 s | Met |
| 0.2 asks in 4 s | 0.14 on loopback; 0.37 behind routers | **Missed** |
| Index traffic of 30 kbps | 16 for viewers; far more for relays | Partly |
| 90% of start-over from peers | 59 of 60, in HLS | Met |

Each simulated figure is of one seed. Simulated viewers of parts open their pool a second before their first request, which flatters them.

## The top rung

| Mark | Figure | |
|---|---|---|
| `load-80` 250; `load-90` 5,000; `load-70-blind` 2,000 | 36; 3,897; 1,981, on two, one and two seeds, not five | Met |
| `caches-4x` 0 / 200; `caches-2x` 1 / 8,000 | 0 / 127; 0 / 2,370 | Met |
| `dear-rung` 20 refused | 0 to 12 | Met |
| `opening-night` 8% central | 3.4% | Met |
| `premiere` 5 / 8,000 | 0 / 11,135 to 12,657 | **Missed** |
| `final-big`, `homes-live-final` 0 / 250 | 0 / 1,138; not run | **Missed** |
| `homes-collapse` 0 / 27,500; `double-storm` 2 / 8,500 | 28,899 and 9,197 downgraded, both shrunk | **Missed** |
| `worlds`: 98% near the bound, none over 1,000; 80% within 500 downgraded | 93%, with two over; 67% | **Missed** |
| No world refuses more | Three do, and so does one seed of [`crowd-dense`](joiners.md) | **Missed** |
| No tune-in freezes | 0 of 16 | Met |
| What plays from a web server plays through us | Not low-latency HLS on a thin line, nor VLC at 1.2 times the bitrate | **Missed** |
| Drills of `load-80` and `caches-4x` within twice the simulator | Cut off before they reported | **Not shown** |

## The box

| Mark | Figure | |
|---|---|---|
| Two routers in a row, and a change of IPv6 address | Both connect | Met |
| 90% of the line | 88.9 to 90.7% | **Missed** |
| 20 ms of added delay | 17 to 18 | Met |
| 0.07 cores | 0.10 to 0.12; buffers are not pooled | **Missed** |
| 128 MB | 126 to 127; 131 after ten minutes | **Missed** |
| First 2 MB in 330 and 450 ms | 271 to 330; 312 to 324 | Met |

## The servers

| Mark | Figure | |
|---|---|---|
| Polls of 2 KB | 1.0 and 0.8 | Met |
| Polls spread after a power cut | Only on a fake clock | **Not shown** |
| A box's memory with 200,000 titles | 105 MB | Met |
| Ingest within twice the mean | 1.65, at a light load. 200 channels overwhelmed three cores. | **Not shown** |
| 3,000 announcements a second | 2,740 | Met |
| 90% of the cap 30 s after a third of the origins die | 98% after 21 s | Met |
| 0.5 receipts a request | 0.35 | Met |
| 2,000 enrolments a second | 108 on two cores | **Not shown** |
| 100,000 revoked in a minute | 8.5 s | Met |
| A site lost for ten minutes refuses 15 | None of 6,074, with outages of one minute | **Not shown** |
| Twice opentracker's requests a CPU-second | About half of opentracker's | **Missed** |

## ISPs, pay and viewing

| Mark | Figure | |
|---|---|---|
| 0.05 of bytes cross ISPs; 0.10 with a final | 0.018; 0.027 | Met |
| Colluders gain under 1% | Four strategies lose; a careful ring gains 4.7 to 9.5% | **Missed** |
| Viewing figures within 10% | Not live stalls, nor half of the starts | **Missed** |
| An ad stitcher's segments | 20 of 20 | Met |

## The proof

| Mark | Figure | |
|---|---|---|
| [A whole region](whole-region.md) refuses 1, with nothing rising | 0.003 / 633, with all promises kept | Met |
| Five million in 30 s, at the largest share that fits | A whole region: 0 / 1,054 †, with all promises kept | Met |
| [Drills beside the simulator, and old against new](old-against-new.md) | Three storms: 0 / 832 to 952, simulated 911, slightly saturated. No drill of parts finished. | Partly |
| The promises, checked from outside | Four parts ran before the last change; [what broke](../docs/known-issues.md) is not fixed | **Missed** |
| The restructuring | Done, except that *title* still names an edition in the library, Raft keeps its *term*, *run* has several meanings in comments, and two benchmarks were not cut | Mostly |
| A manual of 18,000 words; a README of 1,200 | About 17,500, but 31,000 with `docs/internals`; under 1,200 | **Only by moving text**; met |
| A fresh clone and the archive | The demo and the archive play from peers | Met |

## Not run

- Anything on more than one machine.
- Running upgrades from releases before 0.4.0.
- ExoPlayer on parts, and real players on the last fixes to the live publisher.
- A trial by someone else of `isps`, the viewing figures, or the changes for [joiners](joiners.md).

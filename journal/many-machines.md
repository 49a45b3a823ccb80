# Three storms on 100 and on 997 machines

The figures are in [the results](earlier-figures.md#drills). This is what went wrong on the way, and what is still not understood.

| Run | Refused / downgraded per 100,000 | What it showed |
|---|---|---|
| A twelfth of homes-hundred, 8 machines | Nine in ten refused | [A full host never recovered](full-hosts.md) |
| homes-hundred-light, 92 + 4 machines | 11 / 5,533 | A trial; the figures held at 100 + 8 |
| One region of 111,000 boxes on 53 one-core machines, 94 viewers each | 1.6 / 2,762, 62% busy | The audience for the large run |
| 18 such regions | 50 / 2,124, 62% busy | |

**The audience was a little too large.** The rehearsal's 62% covered 130 s, a third of it warm-up, so I expected about 54% over 240 s. The large run was no less busy, and its start was far worse:
67% were refused in the first 10 s against 9%, and the last of that fell inside the measured time. I did not find out why. Server machines reached 100%, and tunnels that are first used together are slow.

**A cut-off region must refuse its live viewers,** since no segment reaches it. On-demand viewers mostly played on from their buffers and pools. Of the 997 machines' 2,613 refusals, 2,067 were in that region
and 272 in the one that lost its boxes. On 108 machines the region's refusals fell from 600 a second to 10 within 8 s of the repair, and then tailed off for a minute. [One cause of that tail](bugs/refusals_outlast_partition.md) was found later.

**homes-calm downgrades 144 where the simulator has 9.** About a quarter is the warm-up's last ten seconds. The rest are scattered over viewers and time, on machines whose timers were 10 to 116 ms late at p99.
The simulator has no such lateness, and `Strain` answers it by design, so the simulator is probably the one that is wrong about these machines. No single case was traced.

**The ledger on three machines** held a tenth of its rate on one. That is 71,000 datagrams a second each way, about what [one machine's tunnel](scale.md#what-a-machine-carries) carries, so it measures the test network.
Groups for a real network have to be sized on it.

**homes-region misses by far, and is not traced.** At db2ae04 it refused nothing through the switch-off and the live crowd. Ten seconds after half the boxes left, it began to refuse 1% of requests, and did not stop when they came back:
2.4% at the worst, 85% of them for lack of capacity. Shards of that build lost a channel's crowd beyond 262,144 runs, and their work grew with the region. Both are mended, and either may be the cause. The run has not been repeated, but [smaller ones refuse nothing](bugs/region_keeps_refusing.md).
Its heap of 56 GB was too small: the last seconds were mostly collections, so it was stopped at 243 s and its counters read from the running process.

**Mistakes.** A record gathered before its drill had ended reported every promise broken, for missing evidence. Once, copying the program took so long that the start time had passed.

## Details, as of 0.6.0

The manual's drills ran on builds from 8c691d77 to 99ba6518, and its scenarios at 99ba6518, but for homes-region and the simulator's homes-hundred-light, at db2ae04. Its random faults ran at 27108cc, and its starred trials of real boxes at e04b115a, before wide packets.

The drills' machines differ in speed by up to a factor of two, and their tunnels take part of each.

The figures leave out a warm-up, in which every viewer starts within 4 s and the machines are full. Many machines' timers ran over 30 ms late at p99 with it counted, which the drill calls saturated.

**The faults,** at the peak: a scheduler's machine lost power for 15 to 30 s, a ledger's machine was destroyed and replaced, and one region's homes were cut off from all others, servers included,
for about 15 s. The first two cost next to nothing. The cut region had about four in five of all refusals, or more. Ten seconds after the cut its refusals had stopped on 997 machines, but on 108 **0.3% of its requests were still refused**, tailing off over a minute.

**The two million boxes** are homes-hundred's kinds of box and its three storms, in 18 regions, with 90,000 viewers and a live crowd of 20,000. That is a fourteenth of [the full audience](../docs/sizing.md) for each box, and a hundredth of it in all.
Schedulers used 6.8 cores, and the ledger's 15 replicas 3.6. Service took 50 s to settle after the start. Leases and receipts are sampled above 30,000 boxes.

# Servers reserve egress before they send

**Problem.** Shards, control and the ledger sent to homes without limit, and told the origins afterwards. A cut lost the charge. With all three cut off from the origin under a full cap of 1 Mbps,
a capture showed 136% of the cap in the busiest second, and 111% after the cut had healed. The simulator charged nothing for placement, so no storm showed its cost.

## What placement needs

The simulator of 0.6.0, with a counter added. Shards' bytes to homes in the busiest second, as a share of the cap, one seed each.

| Scenario | Calm | Storm | Sharpest rise |
|---|--:|--:|---|
| `perfect-storm`, `town-blackout`, `homes-outage` | 1% | 1% to 4% | From under 1% to 4% |
| `crowd-close`, `crowd-dense` | 2% to 5% | 8% to 18% | From 2% to 18% within 5 s |
| `caches-2x`, `thin-drop25` | 4% | 5% | 30%, when all viewers start at once |
| `premiere` | 1% | 23% | Over 25 s |

## Options

Neither side can tell a cut from a death, so each design fixes some division of the cap for the time of silence. The first three were worked out on paper.

| Design | In silence | Why not |
|---|---|---|
| Ask for twice the present rate, and keep the last confirmed figure | Twice the last rate | Storms raise placement four to nine times, and may come while the origin is dead. Under a full cap it wastes as much as placement takes. A figure that never ends must also survive an origin's restart and the move of its share, so origins would withhold up to half of the cap for one dead scheduler. |
| The same in two tiers, one for when they hear each other | A multiple of the last rate | It still has the state that must survive. |
| Floors as shares of their own in `CapSplit` | The floor | Exact under every change of servers, but every origin's share falls by a tenth, and control's log needs a new command that 0.6.0 cannot read. |
| **A floor within the origins' shares, which either side lends the other for 2 s** | The floor | Chosen. Nothing is stored, and nothing outlasts a lease's last seconds. `CapSplit` is as it was. |

A floor can be generous, since origins have it back while its sender is heard. A scheduler's is five times its share for the directory, so origins can go by what is *held* of that share, which
covers a scheduler that has not heard of a new one. Replicas confirm nothing, and fall to the least floor when they lose control.

Loans and grants are never taken back. A draft in which a confirmation cancelled a loan needed an order among messages across restarts of both sides, and two attempts at one had holes.

The limiter is a sliding second and no token bucket. A bucket with a burst of a quarter needs a floor of 11 KB/s for one enrolment; with this, 2.4 KB/s does, and the least cap that can be kept is 0.2 Mbps. It was 0.09 Mbps,
with placement left out beyond half of the cap. A cap of 0 is used to leave everything to boxes, so nothing is held back under it.

**0.6.0.** Its origin answers no `Reserve`, but makes up for what a `Poll` tells it. So a shard takes its `Capacity`, which is a byte shorter, for a grant. A new origin goes on charging what a shard of 0.6.0 tells.
At first it withheld that shard's floor too, which 0.6.0 never uses, and twice the last word of each silent one, up to its whole share. Now a `Poll` that is a byte short counts as a loan of the floor,
which ends before a successor may use it, and guesses about silent shards stop at half of the share, as in 0.6.0. What heard shards tell is withheld in full, where 0.6.0 stopped at half and passed the cap.
Under 1 Mbps, with eight players at once, the origin sent 0.65 Mbps and served 1 of 25 requests before, and 0.86 and 5 of 24 after. A cluster of 0.6.0 sent 0.87 and served 5 of 25. One run each.

## What the model found

`ReservedEgressTest` runs both sides in virtual time under cuts, pauses, restarts, messages up to 5 s late, drift, floods, and changes of the cap that move shares. It failed four times on the first design, and then passed 8,000 seeds, before origins borrowed only when busy.

| Excess | Cause | Seeds |
|---|---|---|
| 81% | An origin confirmed a lower share while a floor that it had handed back under the old cap was in use | Among the first 120 |
| 5% | Room passed from one sender to another at once, though the first could still spend what it had earned in the last second. Holding the total for a second was the wrong guess: each grant must be held. | 6 of 5,000, with the next two |
| 6% | A sender went on lending a floor that had fallen | |
| 2% | An origin and a sender restarted together, and the new sender said that it held nothing | |

The final design passed 1,000 seeds. Ten rules were then taken out one at a time, and the usual 120 seeds failed for eight. They passed without the wait for a floor after a sender's start,
and without the second for which an origin goes on withholding a floor that has just been lent.

## What each choice gained

Refused / downgraded per 100,000, and the 99th percentile of decisions in ms, at one seed.

| | `town-blackout` | `live-drop25` | `thin-drop25` | `homes-outage` |
|---|---|---|---|---|
| Placement is free | 0 / 9,047, 44 | 0 / 0, 40 | 0 / 6,933, 8 | 0 / 2,665 |
| Ask for a quarter more than is used, and shed once datagrams have often waited | 12 / 8,703, 170 | 0 / 0, 226 | 0 / 7,854, 21 | 0 / 2,873 |
| Shed only when one has waited 250 ms, and ask for a tenth of the floor on top | 14 / 8,756, 78 | 0 / 56, 23 | 0 / 7,635, 8 | 0 / 2,691 |
| The same with four tenths | 0 / 9,031, 44 | 0 / 0, 21 | 0 / 8,367, 8 | 0 / 2,857 |
| **A tenth, and only busy origins borrow** | 0 / 9,211, 44 | 0 / 0, 28 | 0 / 6,201, 8 | 0 / 2,706 |

A storm's first asks come before its load on the origin, so a floor that is still at home is there just when it is needed, and costs nothing until then.

A cut-off shard first shed only asks. Its welcomes then took all the room, so it sheds greetings too.

One home that sent 4,000 beats, joins, greetings or asks a second kept the queue full, so nobody else was answered, and boxes did not all rejoin a restarted shard (`PlacementUnderCapTest`).
Holding back `UNKNOWN` would mend only beats, and slow honest boxes. So `FloodGate` reads 32 datagrams a second from each home, for 2 s after a backup and 60 s after a flood. It was run only in virtual time.

## Checks

The simulator now records shards' and the ledger's datagrams as egress. Refused / downgraded per 100,000, for one seed, or the mean of several. The largest scenarios were not run.

| | Placement is free | It is reserved |
|---|---|---|
| `town-blackout`, five seeds | 0.4 / 9,198 | 0.8 / 9,252 |
| `thin-drop25`, three | 0 / 7,126 | 0 / 7,600 |
| `caches-2x`, two | 0 / 2,379 | 0 / 2,303 |
| `perfect-storm` | 4 / 2,499 | 2 / 2,518 |
| `crowd-dense` | 26 / 29,907 | 21 / 25,613 |
| `crowd-close` | 0 / 13,575 | 3 / 18,870 |
| `homes-match` | 0 / 2,534 | 0 / 2,283 |
| `premiere` | 0 / 10,518 | 0 / 10,152 |
| `homes-outage`, two | 0 / 1,474 | 0 / 1,369 |
| `homes-smoke`, `town-final` | 0 / 0, 0 / 7 | 0 / 22, 0 / 7 |
| `live-drop25`, `dear-rung`, `town-bedtime`, `village` | 0 / 0 | 0 / 0 |

Each of those refusals is one request or a few, and the seeds are too few to tell a loss in `crowd-close` from chance.

On real processes, one run each, on a machine with ten times as many busy threads as cores:

- The cut of the first paragraph, with a crowd, a flood of enrolments and a restart of the origin: the busiest second took 79% of the cap. Homes enrolled during the cut, and boxes served once the origin was killed.
- The demo at 0.2 Mbps played 20 segments of 20 from peers, 18 within 2 s, as 0.6.0 did.
- Under an origin of 0.6.0, new shards had a limit of 87% of the cap. A new origin left 46 KB/s of a cap of 1 Mbps for shards and replicas of 0.6.0, which lend no floors.
- With twenty enrolments a second under 2 Mbps, all servers sent 1.48 Mbps, where 0.6.0 had sent 1.73 on a quieter machine. Charging a handshake at its captured size, and not its largest, made that 1.57.

## Every reply on a home's port

Replies to `/played` and `/directory/later`, and the listener's own 400, 404, 413 and 503, passed no limiter. They now come out of the directory's share.

| Option | Verdict |
|---|---|
| Pace a report's reply like a poll's | A report that was counted and then refused is told again, and counted twice. |
| Take it from a shard's reservation | That grows with demand, but anyone could then starve placement with calls that need no key. |
| **Pay for the reply's head, and only then read the report** | Chosen. A refused report has had no effect. The tally, which doubles the cost, is left out while any reply waits. |

`tools/known-issues/fixed/cut_control_enrols_past_cap.py` replaces the case that was deleted without a pass. It keeps that one's cap, crowd, cut and twenty enrolments a second, adds a cut of reservations,
and judges each second of a capture, where the old one judged the mean. Enrolments no longer wait for each other, since a control that is cut off must turn most away. Mbps under a cap of 2, at a load of 100 to 200:

| 15 s in which | Mean | Busiest second | Enrolled, of 300 |
|---|--:|--:|--:|
| Control is cut off by TCP | 1.59 | 1.70 | 300 |
| And by UDP | 1.68 | 1.77 | 71 |
| The cut has healed | 1.57 | 1.69 | 300 |
| Schedulers get 100 calls a second that they must refuse | | 1.79 | |

The last row first counted every packet, and failed at 2.005 after the fix, against 2.145 before. The rest was the kernel's handshakes for a hundred connections a second, which promise 5 leaves out.
That row now counts packets with data, and also holds each scheduler to its own share of 0.042: it sent 0.11 before the fix, and 0.02 after. The other rows count every packet.

While homes enrol, origins withhold 1.6 times what the others send. A quarter is headroom, and the rest is other senders' standing tenths and the peak of 3 s. Control could wait in place of headroom,
which by arithmetic would free under 3% of this cap during a flood, so that was not built.

`origin_moved_by_name_doubles_cap.py` lies beside it. The earlier script could no longer run, since the new host rightly sends nothing until `--stopped`. This one proves the load before the move and after that word, and judges every second between. It held, at 9.07 Mbps of 10.

## A request's cost at an origin

Each request walked all senders five times. Now it counts its own sender again and adjusts running sums, and the tick walks them all. A term that ends is noticed up to a tick later, as it already was when no request came.
One origin among 349 senders that each ask every 0.4 s, in virtual time on one busy core: 220 to 280 ms of CPU a second before, and 3 to 8 ms now. `town-blackout` refused none either way, and downgraded 9,179 and 9,155.

## A sender that the cap starves

Its homes' complaints were put down to disks or firewalls. Shards and the ledger now count what they shed for want of room, and the finding is `over_cap`.

Under a cap of 0 a ledger replica that lost control fell to 300 bytes a second, and no origin had anything to grant. It now stays unlimited. A cap that is raised meanwhile is not in force until it has reached the ledger, and `set` says so.

## Left

- A flood's onset still sheds asks for about 1.3 s. One that fits the quota takes its bytes from content, and 32 answers a second can fill a small floor.
- A sender earns for only 0.2 s after each of its ticks, so one whose timers are a second late sends much less than it has reserved.
- A scheduler that is cut off from every server keeps the floor of the cap that it knows. `set` fails for it, unless it is given `--allow-silent`.
- Under about 0.3 Mbps a scheduler, a floor also depends on how many schedulers there are, and one that has not heard of a new one may take a little more than origins leave.
- Drills do not record enrolment or the ledger's answers.
- The JDK's server answers what is not HTTP with a 400 of its own, and `Expect` with a 100. Neither passes a limiter.

## Details, as of 0.7.0

| When | Then |
|---|---|
| A sender dies or is cut off | Its floor is not used for content. A replica that is also cut off from control keeps to the least, but for the ledger under a cap of 0. |
| A sender hears no origin | It keeps to its floor, or to nothing in its first 2 s |
| An origin starts | It sends a quarter of its share until it has heard every sender, for 3 s at most |

A sender reserves for 2 s at a time. Past its limit a shard sheds asks and greetings, and control hangs up on a home that has waited 3 s. Under a cap of 100 Mbps, no scheduler's floor passes a ninth.

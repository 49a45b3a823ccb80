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

**0.6.0.** Its origin answers no `Reserve`, but makes up for what a `Poll` tells it. So a shard takes its `Capacity`, which is a byte shorter, for a grant. A new origin goes on charging what a shard tells that has never reserved.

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

## Left

- A flood's onset still sheds asks for about 1.3 s. One that fits the quota takes its bytes from content, and 32 answers a second can fill a small floor.
- Under a cap of 0, a replica that loses control falls to the least floor. Keeping no limit would pass a cap that was raised meanwhile.
- A sender earns for only 0.2 s after each of its ticks, so one whose timers are a second late sends much less than it has reserved.
- A scheduler that is cut off from every server keeps the floor of the cap that it knows. `set` fails for it, unless it is given `--allow-silent`.
- Under about 0.3 Mbps a scheduler, a floor also depends on how many schedulers there are, and one that has not heard of a new one may take a little more than origins leave.
- Drills do not record enrolment or the ledger's answers. A scheduler's replies to reports of played bytes pass no limiter, as before.

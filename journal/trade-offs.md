# Five trade-offs, each built both ways

This is version 0.2.0's design. [runs.md](runs.md) says what has replaced it.

Figures are refused / downgraded per 100,000 in the simulator, one seed each. Unless a scenario is named, the fleet is 5,600
boxes of the calm evening's classes on four schedulers, with a cap of 160 Mbps, for 120 s:

| Name | Viewers | Event |
|---|---|---|
| quiet | 3,600 | None |
| loss | 3,600 | 85% of the boxes vanish within a second, for 40 s |
| slow | 3,600 | 70% of the boxes drop to a fifth of their speed for 40 s |
| flash | 3,600 | 3,000 more join a live stream in 10 s |
| kill | 9,500 | A scheduler dies for good |
| kill, busier | 11,500 | The same |
| edge | 13,000 | None; about 94% of all uplink is needed |

Refusals in loss and flash are a few dozen requests, and vary by a factor of two or more between builds and seeds.

## Failover: wait out the term, or split the slots

A warm standby cannot help, since the box is bound whoever holds the state. So the other way is for a box with several
slots to lend half to the next shard (commit `02d483a`).

| | kill | kill, busier | quiet: renewals | quiet: index rows | quiet: first segment p99 |
|---|---|---|---|---|---|
| Wait out the term | 0 / 18 | 0.3 / 3,285 | 219,000 | 5,600 | 0.93 s |
| Split | 0 / 0 | 0 / 200 | 258,000 | 7,560 | 1.15 s |

We expected no difference, as a quarter of the slots are idle either way. But the loss falls evenly on all shelves, where
without splitting some lose half of their holders. **Splitting is better when a scheduler dies above about 70% load.** We kept
waiting all the same. Lanternfly's peak is 26%, where neither refuses or downgrades anything. Splitting costs a third more
index, which passes 1 KiB a box, and 18% more renewals. It also gives a box two terms at once, and the ledger keeps state for
only its two highest. For a fleet that runs hot, this is the first thing to revisit.

## Grants: one segment an ask, or a plan

In the other way, an answer also leases a slot for the next segment, when the shard holds that segment and under half of its
slots are leased (commit `d502f7a`). Leases then last 8.2 s, and terms 16 s.

| | quiet: asks a request | quiet | loss | slow |
|---|---|---|---|---|
| One an ask | 1.008 | 0 / 0 | 38 / 45,883 | 0 / 0 |
| Two an ask | 0.778 | 0 / 0 | 174 / 48,753 | 2.1 / 0 |

It saves 23% of asks, which is 9% of the datagrams that a shard receives, and refuses four times as many when boxes vanish:
planned leases are on boxes that were chosen before the shard knew. Refusals come before speed, so **one an ask**. The plan
was also limited by shelves, since the next segment lives on the same shard only half of the time. A calendar of future
slot times would waste fewer slots than our version, but would not cure the staleness.

## Sources: one and more when late, or several from the start

`--tune sources=N` in the simulator.

| Sources | loss | edge | slow | tight |
|---|---|---|---|---|
| 1 | 38 / 45,883 | 0 / 0.5 | 0 / 0 | 0 / 0 |
| 2 | 20 / 46,294 | 0 / 170 | 0 / 1.1 | 0 / 0 |
| 3 | 13 / 46,103 | 0 / 0 | 1.1 / 1.1 | 0 / 0 |

Several sources finish sooner, so fewer transfers are caught by a sudden loss. Elsewhere they buy nothing, and they multiply
leases, connections, spent reports and receipts by two or three, all evening. **One**, except for a first segment, where a
person is waiting: up to four sources bring its median to 0.45 s.

## Term: short or long

`--tune termUs=N`. The last column is arithmetic.

| Term | kill | loss | Renewals of an idle box |
|---|---|---|---|
| 8 s | 0 / 11 | 57 / 42,053 | Every 3 s |
| 12 s | 0 / 18 | 38 / 45,883 | Every 7 s |
| 24 s | 0 / 26 | 40 / 55,361 | Every 19 s |

We thought that failover would decide this, and it hardly matters. What decides it is the wait after a box restarts: every
second of term is a second more on a low rung after an outage. **12 s** is about the longest that gets viewers back to the top
rung within 15 s, and 8 s would more than double the idle renewals. A run at 48 s is left out, because its boxes were still
waiting out their first term when the viewers started.

## Live: standing trees, or pull for each segment

In the other way, each relay has a fixed parent and two children, and passes over a parent that is in doubt (commit `caa5faf`).

| | live-final | Its central share | flash |
|---|---|---|---|
| Pull from any free holder | 0 / 0 | 0.15% | 36 / 1,782 |
| Standing tree | 0 / 0 | 0.18% | 188 / 7,101 |

They tie on the final. In a flash crowd the tree grows by slower boxes, and a child waits for its busy parent while other
holders are free. **Pull.** A tree would come into its own with chunk-by-chunk forwarding, which neither version has.

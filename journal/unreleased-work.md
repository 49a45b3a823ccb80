# The work after 0.5.0: what is back, and what stays in history

More work followed release 0.5.0 (6d49f3ea), and never passed CI. Its last tree is kept as 115c91e9, which 834ddff7 set back. 0.6.0 then only fixed bugs.

**Problem.** That tree had the largest gains on the main job, and no user had them. Reverting 834ddff7 would not do: the tree takes 0.5.0 for unreleased, and changes released formats under their old numbers.

**Decision.** Its protocol, cores, media and simulator came back first, in one three-way merge of those paths, since slivers, hands, ISPs and parts all share `Pool`, `Link`, `Download` and `Crowd`.
That changed no stored format. What servers need for each feature was then ported by itself. `ReleasedDataTest` guards the formats, with data that the releases themselves wrote.

| Work | State | Why |
|---|---|---|
| [Rationed caches](small-caches.md), [premieres](premiere.md) | Back | |
| [Slivers](slivers.md) | Back. Parity is now a mark on the title. | Titles of 0.5.0 and 0.6.0 have a nonce and no parity. |
| [ISPs](isps.md) | Back, but for the table's `region` column and the dashboard's table | Enrolment and homes' reports on servers go by the region in a home's id. |
| [Parts](parts.md#on-real-processes) | Back, with new hooks in the publisher and the gateway | Its two open faults are fixed: a reused number, and listed parts that got 404 after 22 s. |
| [Viewing figures](viewing-figures.md), [device tokens](device-tokens.md) | Back, with new servers' halves | Left out: why bytes came from central, and limits on enrolments from one address. |
| The change for live joiners | Stays in history | Its revert had stopped half way, and failed two of `RelaysTest`. It had made `crowd-dense` refuse. |
| `Appraisal`, and holds on pay | Stay in history | It cut a mint's MAC from 49 bits to 39, and missed its mark. An export after a restore could lack newer holds. |
| Embargoes | Stay in history | Restores and origins' repair would both need rewriting for them. |
| Homes that serve what they have played | Stays in history | It gained nothing. |
| Its use of other origins' room | Stays in history | 0.6.0 [tried it and undid it](bugs/home_keeps_to_one_origin.md). |

Their journal entries are in 115c91e9. Its fixes of bugs that 0.5.0 had too were ported for 0.6.0: see [steady-tests.md](steady-tests.md) and `bugs/`.

## What the merge needed beyond its conflicts

- 0.6.0 checks that a server's message is whole. `Ack` has grown, so that check now ends before the new field, or a new box would drop every ack of 0.6.0.
- `saidDown` stands behind 0.6.0's checks of layout and edge. Absent segments, late rungs and stalled roots were carried into the code that had moved.
- Asks are timed otherwise, so a home with no shard lost its request at an origin that lacked the segment. On a second miss there, with an ask overdue, it now takes its pass to another.
- `wrong_pair` was the benchmark's fault: a grant's `open` byte had become flags.
- `ChangingTitlesTest` failed on seed 1036, with 12 of 95 downgraded in a healed fleet. I took it for chance. But a promise's lateness was judged by its track's mean size, so a segment of 1.75 times that
  passed for an overload, with no box busy. It is now judged by the real size.
- Shelves were cut once 98% of the boxes were upgraded, though older viewers cannot play from slivers. Their share of the asks now counts too.

## Figures

Refused / downgraded per 100,000, simulated. Seeds from 7101 were new.

| Scenario | 0.6.0, seed 1 | Seed 1 | Seeds 7101 to 7103 |
|---|--:|--:|--:|
| `dear-rung` | 63,317 / 0 | 61 / 0 | 0, 0 and 61 refused |
| The same without parity | | | 0, 0 and 0 |
| `caches-4x` | 0 / 6,344 | 0 / 114 | 0 / 190, 57 and 171 |
| `caches-2x` | 874 refused | | 0 / 3,229, 1,529 and 2,934 |
| `premiere` | | 0 / 11,895 | 0 / 10,518, on the first |
| `opening-night`, central bytes | 17.4% | 3.4% | 3.0%, on the first |
| `crowd-close` | 0 / 16,745 | **25** / 18,359 | Seed 2: 0 / 12,442 |

`caches-4x` and `caches-2x` are not cut, and gave the same without parity on seed 7101. `crowd-close`'s ten refusals came in three seconds of its outage, and are not traced.
In the README's table `opening-night` went from 967 downgraded to 502, but `homes-evening` from 242 to 357, and `homes-outage` from 1,181 to 1,423. Those are not traced either.

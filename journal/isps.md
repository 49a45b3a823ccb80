# ISPs: one draw that prefers the asker's own

**Problem.** Nothing knew of ISPs. With shares of 40, 30, 20 and 10%, 70% of the bytes between homes would cross. The aim was 5%, or 10% with a live final, for no refusal and at most 100 more downgrades in 100,000.

Figures are simulated, from one seed unless several are given, as refused / downgraded per 100,000 and the share that crossed. "Quarter" is `four-isps` with a quarter of its homes, titles and cap.
"Small final" has 1,400 boxes, 500 viewers of films and 400 of a match.

## The design

A shard places each home when it joins or asks. `Candidates.canConnectTo` keeps the mark against crossing, and `Roster.isUsable` that against lending, so every path keeps both, for homes of any release.
`Shortlist` ranks every box of the asker's ISP above every other. Outsiders fill the places that are left, so a pool is as large as with one ISP, and the viewer draws one only if none of its own is free.

| Not built | Why not |
|---|---|
| Drop outsiders before scoring | A tenth of the west has about two holders of a rare shelf on each shard |
| An index and a replicator for each ISP | Memory grows with ISPs times shelves, and a new table would move every entry |
| A tree for each ISP | Roots multiply by the ISPs, and the cap pays for them |

## What each part gave

| Change | Where | Without | With | Kept |
|---|---|---|---|---|
| All of the first version (c93dc1e4) | Quarter | 0 / 12 with one ISP | 0 / 15, 0.009 | |
| Warm caches dealt for each ISP | Quarter | 0.010 | 0.009 | Yes, as shards would fill the gaps |
| Asking other regions for insiders, until they can send the rung once or three times | Quarter | 0.014 never | 0.009 for three; later 0.021 for once and 0.019 for three | Once, since three sent half as much again across regions |
| Waiting for full insiders while 12 s are left (c93dc1e4) | `load-80` | 0 / 57, 0.101 | 0 / 132, 0.078 | No |
| Waiting only for insiders that are sending to this home | Real homes | 4.8% crossed | 0.02% | Yes |
| Outsiders as equals for any viewer that is short (3d56a02a) | Quarter with a final | | 0.075 | No: in a rush all ISPs are full, and it spared no downgrade |
| The same, only if its ISP is busier than the rest | The same | 0.075 | 0.039, with other changes | Yes |
| Own crowds and trees for an ISP that never crosses | Small final, two such ISPs | 0 / 18,116 | 0 / 3,809; one ISP has 3,880 | Yes |
| A relay for each ISP that has viewers, and no outsider beside two insiders | Small final | 0.080 | 0.034 | Only while roots can be added |
| The same when no more roots can be added | 16 thin channels | 46 / 12,182 | 230 / 26,435 | No |
| Looking for insiders only 5 to 20 s after an urgent ask | `four-isps` | 178 refused in the warm-up; 454 downgraded from 20 to 40 s | None; 29 | Yes |

**Wrong guesses.** That shelves for each ISP would be the heart of it: chance alone leaves enough copies in each. That the early downgrades in `four-isps` came from those fills: slowing them changed nothing, and the extra asks had tipped the shards over.
That thin channels suffered from the preference in the draw, among parents or at the viewer: with all three off, three seeds downgraded 8,689 to 18,598, against 11,457 to 15,122 with them on and 7,674 to 13,973 in five seeds with one ISP. A smaller cost may hide in that spread.

## Results

| | One ISP | Several | Crossed |
|---|---|---|---|
| `four-isps`, at c4679eaf; one ISP at bd5ee63e | 0 / 6 | 0 / 5 | 0.018 |
| Its first 170 s with 4,000 more at a final, on another seed | not run | 0 / 700 | 0.027 |
| All 300 s of that, at bd5ee63e | not run | 0 / 433 | 0.031 |

The rest are at bd5ee63e, on a seed that nothing was tuned on.

| | One ISP | Several | Crossed |
|---|---|---|---|
| Quarter, with 90, 9 and 1% | 0 / 9 | 0 / 6 | 0.017 |
| Quarter, with 30 ISPs by Zipf's law | 0 / 9 | 0 / 3 | 0.201, for twice the asks |
| Quarter, where the 30% never cross | 0 / 9 | 0 / 7 | 0.016 |
| Quarter, where half the east's boxes go | 0 / 59 | 0 / 54 | 0.060 |
| The same, with 30 ISPs | 0 / 59 | 0 / 54 | 0.280 |
| Quarter, with 100 equal ISPs | 0 / 9 | 0 / 7 | 0.467, for three times the asks |
| `load-80` | 0 / 36 | 0 / 4 | 0.072 |
| `load-90` | 0 / 4,686 | 0 / 4,474 | 0.389 |
| `load-70-blind` | 0 / 1,161 | 0 / 1,247 | 0.266 |
| A small low-latency match | 0 / 593 | 0 / 495 | 0.026 |
| Caches of six times the catalogue | 0 / 0 | 0 / 0 | 0.169 |

**Real homes.** Ten boxes and six viewers, four of them of 0.4.0, ran in 127.1.0.0/16 and 127.2.0.0/16, and the kernel counted their packets. New viewers took 52.8 MB inside and 0.01 MB across.
Viewers of 0.4.0 cannot tell outsiders, and took 56% across until the shard held those back from their first asks; then none.
Of a channel, 21% crossed in its first 45 s: early viewers keep their relays until their grants are renewed. A prefix that never lends sent nothing. With one range marked both ways, nothing crossed, and its viewers played from the origin.
The schedulers' counters were 3 to 7% under the kernel's, which include headers and a box of 0.4.0.

## The table

In the settings themselves, a million rows would travel with every change and overflow an entry of the log. So the settings name pieces by hash, and only schedulers fetch them. A million random rows take 6.5 MB, and were in force
24 s after the command began, on four cores that the whole cluster shared, while six viewers played without a miss.

A home's id holds its region, and a new id would split its credit. So a shard tells a misplaced home where it belongs, and that lapses unless it is repeated.

Shards hear of no transfer, reviews are often never sent, and the ledger knows no addresses. So a grant carries a tag for its holder's ISP in the lowest bits of its lifetime, which old homes pass on unharmed, and beats report bytes by tag.

## On today's servers

The table is a setting with a [stamp](restores.md), and waits until all of control's replicas give those. Its `region` column and the dashboard's table were [left out](unreleased-work.md).

On real processes, 18 boxes and three viewers had loopback addresses of three ISPs, in one network namespace. By the kernel's counters, 99.9% of 56 MB between homes stayed inside while they played. With the copies that had filled the caches, 15% had crossed.
Then one ISP was marked as never lending and one as never crossing. The first sent no video, and its viewer, of 0.6.0, played from the third. Under 2 KB crossed the second's border.
With 15 boxes and three viewers each in a namespace behind its own router (`tools/homes/run isps`), 99.9% stayed inside too, and all 90 segments came from peers.

# Searching for bad worlds

Version 0.2.0 was clean on the scenarios that it was tuned to, and failed next door. `worlds` draws scenarios instead.

## The bound

An all-knowing policy in the simulator would be the tightest bound, but it would be a second scheduler, with its own faults. The bound is
arithmetic on the world's hidden facts: Hall's condition over six groups of routers, and counts of requests that nothing could serve. It leaves
out slots and delays, so some of what is counted above it may be unavoidable too.

Drawn independently, ladders, caches and caps would rarely fit each other. The audience is drawn relative to the fleet's uplink, caches relative
to the catalogue, and the cap relative to demand. That left out 10 of the first 80 small worlds.

## What the first search found

It ran on the first untuned cores with runs, which by then refused nothing on the small calm scenario. The first attempt did not finish: in one
world, six live channels with a few viewers each made relays multiply without end. A run now stops when its events pass 250 a second for each home.

| Seeds 101 to 180, up to 300 boxes | Worlds |
|---|---|
| Lowest rung fits twice over | 70 |
| Ran away | 3 |
| Refused at most 20 per 100,000 above the bound | 20 |
| At most 1,000 above | 36 |
| Top rung fits twice over; of those, downgraded at most 500 | 28; 17 |

The four worst had cold caches, and still refused over three quarters of their requests after two minutes.

## Starting high on thin evidence

In a cold world with a full origin (70198), every refusal that was traced was a player that had been promised an upper rung of a new title which no box in its pool turned out to have. One good list
had been enough to count as plenty. In 70134, a jam gave a whole lowest rung to one 2 Mbps box. Refused above the bound / downgraded, per 100,000:

| World | Before | Two good lists in a row, and a jam's source gets what it can send in half the time | The same with three lists |
|---|---|---|---|
| 70198 | 2,168 / 70,094 | 1,501 / 73,284 | 1,128 / 72,467 |
| 70134 | 167 / 4,264 | 0 / 4,849 | 0 / 4,849 |
| 70190 | 287 / 11,170 | 123 / 12,566 | 205 / 13,059 |
| 70093 | 231 / 60,506 | 298 / 60,473 | 284 / 60,539 |
| 70095 | 0 / 166 | 0 / 388 | 0 / 1,555 |
| 70148 | 0 / 175 | 0 / 292 | 0 / 643 |

Most of the 53 worlds tried did not move. Three lists cost calm worlds too many downgrades, so two went in (53dea5ae).

**It came out again.** I had not run `RandomTrialTest`, and 4 of its 300 seeds were still downgrading 40 s after their last fault: lists are rare, so two in a row take a minute or more. Without the rule all four
pass. The jam's half stays.

Seed 74 then failed the same way. Its homes had had one thin list during a fault, and started every title low until their next list, a minute later. A thin list that follows good ones is now forgotten after 30 s.
All 300 pass. That leans the other way: 70198 refuses 2,311 against 2,169, 70146 102 against 87, and 70053 125 against 187. No larger sweep was made.

## Details, as of 0.6.0

With most of 0.4.0's fixes, world 70252 refuses 40,000 in 100,000. Too few boxes hold each run, and a copy is no quicker than they are.

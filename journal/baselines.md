# Making the baselines hard to beat

**Problem.** A comparison is worth as much as its rivals. Built by the letter, they lose for reasons that their
authors would fix in an afternoon.

## Against 0.2.0

**What they were given**, beyond a list of peers: boxes that turn clients away when full, at the cost of one round trip;
trackers that learn speeds from clients and leave out slow or failing boxes; an origin that sheds load early; stepping down in
the middle of a request; and live segments copied ahead of the viewers.

**Tuning.** One setting at a time, then the best in combination, on six scenarios at a fifth of their size with one seed.
Refusals per 100,000 came first.

| Change | Effect |
|---|---|
| `tracker`: 2 s of silence, as in p2p-media-loader, cut to 0.25 s | tight 858 to 149; collapse-alone 2,171 to 779; crowded 158 to 24 |
| `tracker`: lists of 15, 30, 55 | crowded 268, 32, 1.9 |
| `fastest-first`: lists of 15, 30, 55 | crowded 1,208, 2,969, 4,733: a longer list sends everyone to the same class of box |
| Asking a neighbouring region | Helps `tracker` in live-final (67 to 19) and hurts in collapse-neighbours (47 to 199), where clients flood the link in waves |
| Climbing back after 4 segments in place of 2 | tight 62 to 16 for `fastest-first`, but calm downgrades 79 to 1,964 |

No setting was best everywhere. Hearthcast is compared with the better of the two in each scenario, so one asks neighbours and
the other does not. A silence of 0.3 s suits these round trips of 20 to 60 ms, and would have to be raised for slower networks.

**Three of their losses were ours to fix.** Players crowded the boxes that seed a live segment out of the origin's queue, and
`fastest-first` refused 6,942 in live-final; seeds now get a longer queue, and with the tuning it refuses 0.9. Averaging a new speed
with the advertised one kept boasting boxes listed. And an empty list from a tracker that was cut off sent clients
straight to central: asking the second tracker took server-faults from 444 to 2.2.

**A wrong guess.** We expected probing for a free slot to collapse well before the fleet was full. It holds to about 80% of all
uplink, because a busy box costs only 40 ms of a 4 s deadline. Leases buy the next fifth of viewers (64,610 against 54,330) and a soft
landing: at 72,000 viewers Hearthcast refuses 0.02 per 100,000 and `tracker` 3,802.

## Against runs

Those rivals asked a tracker for every segment and could not pass a router: `tracker` refused 92,633 per 100,000 in
homes-smoke, and 415 in bad-deploy. They were rewritten with kept peers, punching, reading ahead, segments split among
peers, and slots that an urgent client can take over. `baselines.md` in the docs describes the result. Figures below are
`tracker`'s refused / downgraded per 100,000, from one seed, on scenarios cut to a fifth to a twentieth of their size and often
shortened. They compare only within a row, and most rows carry other small changes too.

| Problem | Change | Before | After |
|---|---|--:|--:|
| slow-lines: a full line made every peer look slow, so viewers took more slots | Add no source once the line is full | 3,495 / 40,646 | 0 / 3.6 |
| uplink-slump: the lowest rung found no slot | It takes the top rung's | 3,656 / 30,124 | 196 / 34,244 |
| uplink-slump: failed tries at the top rung wasted 44% | Stay low longer after each failure, and drop sooner | waste 44% | 4.5% |
| homes-collapse: top rungs were promised and never came | Advise the lowest once central has turned the segment away | 251 / 26,713 | 1.5 / 25,331 |
| live-close: a segment took 9 s to reach every relay | Each relay carries a quarter, which took 3 s | 1.7 / 2,197 | 0 / 1.7 |
| double-storm: a region's relays vanished | Ask other regions as soon as many peers fall silent | 576 / 8,594 | 65 / 12,784 |
| homes-calm with 1.6 times the viewers: all start at once and swamp the trackers | Make do with short lists | 0 / 1,861 | 0 / 599 |

**What failed.** With whole segments, more relays made live worse (4,459 to 8,509 downgraded), and more seeds did not help. Letting
on-demand copies take viewers' slots raised small-caches' downgrades from 12,838 to 35,411.

**What this shows.** Keeping peers, splitting segments and letting the urgent go first need no leases, and give most of the
quality. The rivals pay in tracker datagrams, over 4 a request in homes-calm, and in trusting every client's word for its urgency.

# Feeds: relays subscribe

**Problem.** After [the cascade's repairs](live-cascade.md), relays still pulled each stripe from any other relay. Depth was unbounded, and in an outage origins got up to 12 bids for each request.
The pull lost; it is whole at cea465f0. [The manual](../docs/relays.md) says what replaced it.

Figures are simulated, as refused / downgraded per 100,000. **c2** is `crowd-close` at half size, on one shard, for 70 s. Each joiner's first two segments were always on the lowest rung, which is about 13,000 of its downgrades.
Runs are chaotic, and most steps had one to three seeds, so 2,000 either way means little. Each step includes those above it.

| Step | c2 | |
|---|--:|---|
| The pull, seeds 1 to 3 | 0 / 17,283; 18,503; 17,720 | |
| Four levels; the spare is idle, and taken after a wait | 0 / 23,381; 27,522 | Nearly any change of a constant collapsed it, up to 99,764 downgraded or 1,957 refused. Not committed. |
| Both get every list, and the first to call sends; four levels | 0 / 26,520 | No timers are left to tune. |
| The same with six levels of three children | 0 / 18,588 | Eight levels of two: 22,152 |
| Pieces of a whole stripe, or of a quarter, in place of a half | 0 / 20,649; 24,497 | Not kept. A push idles its slot for two round trips. |
| Viewers doubt a relay that falls behind | 0 / 19,268; 16,222; 17,777 | Without it, once they asked less, 22,421 and one collapse. A dead relay offers nothing, so no bid finds it out. |
| Viewers queue at a full relay | 0 / 18,436; 15,635; 16,133 | |
| *From here the simulator also carries the index.* The pull | 0 / 23,816; 19,601; 22,522 | 10 to 12 bids a request |
| Feeds, with viewers' bids for upper rungs bounded | 0 / 19,571; 21,598; 18,996 | 1.5 to 1.9 |
| The index's asks do not count as measures of a line | 0 / 17,510; 17,414; 16,747 | This would have helped the pull too. |
| A relay may be promoted to root; less supply; six seeds | 0 / 16,181 to 17,098 | 0.6 to 1.1. Before, an outage left only DSL boxes to be roots, and one seed gave 57 / 35,053. |

A stripe reaches the median relay 2.5 s after the first root has it, and the 99th percentile after 4 to 5 s. The roofline is about 2.0 s: three children take 1.2 s of a fibre box's two slots, and each further level adds one piece, 0.2 s.

**Wrong guesses.** The model had four levels and an idle spare. Its roots were many; where the cap allows three a stripe, four levels need four children each, and then half an outage doubles that.
The lowest rung has no layer of its own: every relay carries it, and a viewer has twelve in four trees. That was not compared with a separate layer.

## Catching up

| Rank of older segments | `town-final` | c2, mean of six seeds |
|---|--:|--:|
| Spare slots only | 0 / 450 | 15,900 |
| Full for a stripe's first 32 relays | 0 / 20 | 16,800 |
| Always full | 0 / 15 | Collapsed, with the idle spare |

So it is full up to 150 viewers, which a flash crowd passes in seconds. The pull gave 47 on that seed.

## A shard that is saturated

`crowd-dense` first gave 617 / 34,695 against the pull's 40 / 32,378. A tree needs its shard to mend, and after the outage viewers' asks filled it.

| Change | Seeds 7 and 8 |
|---|--:|
| Relays keep to their own shard and insist; a throng makes do with its relays; roots are never held to the limit on relays | 157 / 29,092; 170 / 30,754 |
| No promise on the strength of the segment before, once this one is a period old | 0 / 30,651; 0 / 29,432 |
| A second ask for more relays of each stripe (not kept) | 0 / 28,725; 0 / 31,816 |

These cost c2 about 3,000 downgrades; which of them does was not separated. One run with the second ask refused 3,413: almost no relay was enlisted for 12 s. The likely cause is that joiners' first measures of their lines
made every box seem too slow to relay. Such measures are now ignored, and a box qualifies by its own speed.

## Where it ended

| | The pull | Feeds |
|---|--:|--:|
| `crowd-close` | 0 / 15,276, 8.5 bids (seed 7) | 0 / 14,737, 0.55 (seed 9); 0 / 9,391 before the changes for a saturated shard (seed 7) |
| `crowd-dense` | 40 / 32,378, 3.3 bids (seed 7) | 1 / 31,490, 1.3 (seed 9). On seed 7, most bids were for titles on demand. |
| `town-final` | 0 / 47 (seed 1) | 0 / 19 (seed 11) |
| `final-huge` at a twelfth, on an earlier step | 0 / 3,995 | 0 / 4,023; announced, 0 / 3,960 |

Announcing gained almost nothing, since 99% of those downgrades were joiners' first two segments, which the viewer chose without looking. Viewers' bids at the origin all but vanished.
A viewer that queued at every full relay made one random world run away, so it now queues at three for the same chunks.

## Details, as of 0.6.0

A shard stripes a channel once it has 16 boxes, and for as long as every stripe then has a relay. Otherwise its relays carry whole segments. Those of the other kind stop about 10 s after a change.

When roots take over 40% of the shard's part of the cap, a slow root makes way, often for a relay that is promoted.

A root that no origin has answered for about four segments says so in a beat, and is replaced. So is one to which two of ten segments took half as long again to come as to play,
unless no origin's share of the cap could feed it. A stripe replaces one slow root in 10 s. Roots are told of each rung as it is published, however late. One that is told nothing for four segments asks an origin where the edge is.

A channel starts on one shard in each region. When it outgrows that, or is announced to, viewers go to their own. After an outage the roll call starts with
relays, roots first. A relay for which no parent can be found is dismissed, so that its guests look elsewhere.

A child sends its parent and its spare a `Subscribe`, which lists all that it lacks, the next two segments included. It sends another on each change, and
every second. When a parent has verified a **piece**, of half a stripe or about 250 KB if that is more, it keeps a slot and calls a child with a `Feed`. The child
opens an ordinary transfer, so each push is a short lease that the box issues, and the next of its grant. Every child gets a piece before any gets the next.

The child takes each piece from whichever calls first, so a dead or starved parent costs no wait. It leaves one that is full, corrupt or far slower than the
other, and asks the shard for another. From a box that answers no list, as before 0.5.0, it pulls. Above 150 viewers, a new relay catches up with older segments only on spare slots.

A viewer that a relay turns away subscribes for one call, and so is told when a slot is free. Its upper rung waits behind relays, at boxes and origins, until its last try.

## Details, as of 0.7.0

A shard keeps one tree for each stripe. It gives every relay a **level**, and a **parent** and a **spare** from lower levels. Level 0 are the **roots**.
A relay changes level only to become a root, so no repair makes a loop or a longer path. Beats carry the levels, so a restarted shard has its trees back.

| | The shard keeps |
|---|---|
| Relays | Enough to send 1.5 times what the audience will take in 6 s. A stripe has at most one for two viewers, and one box in six, which channels share by their audiences. |
| Children | About three for each relay, within 30% of its uplink |
| Roots | Two for each stripe, or one for a thin channel or for parts if the cap is short, and one more for 60 relays while all roots take under 40% of the shard's part of the cap. |
| A surplus | Past twice the need, the highest level is named no more, and stops as its grants end. |

A root that origins turn away takes its stripe from other roots, of any shard or region. It is replaced if no origin answers it for about four segments, or if its line is too slow. A relay of parts, at any level, is replaced within about 2 s if its uplink holds its children up. A channel starts on one shard in each region, and spreads to the others as it grows.

| For | Who |
|---|---|
| An upper rung | Roots. Viewers too, but once the audience would take four times the cap, only as a last try, and at most twice for a segment. |
| The lowest rung | Roots, level 1 if its parents fail it, and viewers |

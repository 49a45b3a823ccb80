# Crowds: live finals and surges

This is version 0.2.0's design. [relays.md](relays.md) says what has replaced it.

Figures are refused / downgraded per 100,000 in the simulator.

## Live: asks that wait

Relays could poll for a source, as viewers do, but then they compete with viewers for the slots that the spread depends
on. The shard could push grants, but a lease is only safe when counted from an ask. So a relay asks for the next segment
ahead of time, and the shard holds the ask until a holder has a free slot. Standing trees are in `trade-offs.md`.

| Step | Unannounced final |
|---|---|
| First version | 5,314 / 5,249 |
| Relays report a bit mask, not a run; asks wait up to 12 s; a first seed may overdraw the share | 0 / 0, copies 8.3% |

The first version had two faults, and together they were a collapse with no way back. The shard feeds the newest segment
first, but a relay could only report a contiguous run, so one that was waiting for an older segment hid its newer ones.
And once viewers fell back on the origin's low rung, they kept the bucket below the 2 MB that a seed needs.

Two more ideas were tried on a harsher crowd, 3,000 joins in 10 s on 5,600 boxes:

| Idea | Flash crowd | 4 s behind the edge |
|---|---|---|
| Neither | 140 / 1,675 | 3,716 / 15,740 |
| Fastest relays first, and relays for the lowest rung when viewers fall to it | 0 / 1,757 | 17 / 19,866 |
| The same, and the first holders kept free for one copy at a time | 1 / 2,026 | 114 / 19,814 |

On paper the reservation speeds the spread by a third. It lost on both, and was removed before it was committed. What would
help at 4 s is forwarding chunks before the segment is whole, which the transport does not do.

## Live while other things fail

With 60% of the boxes lost during a live event, about 200 in 100,000 were refused, all of them live viewers. A spread that
loses its relays is late, and the lowest rung had three relays a shard. Adding relays when viewers fell to it was too slow.
The lowest rung is a tenth of the size, so it is now kept ready for the whole audience: 2 to 6 are refused over four seeds,
and the final's copies rose from 8.4% to 8.6%.

After a scheduler's restart its live viewers are served by a neighbour, which did not count them. Counting them at both
shards cured that, but added relays whenever a spread was late, and took a mixed storm's copies from 10% to 19%. They now
count half at each, which gives 14%.

## Surges: relays for each segment

We first treated a surge as a live stream: relays follow the rendition. But a surge's viewers are spread over ten or more
segments, so each new relay had to copy them all before it was useful. A segment of a surge is wanted for as long as the
joining lasts, so one copy can serve dozens.

| | 3,000 joins in 40 s | 2,500 joins in 10 s |
|---|---|---|
| Relays follow the rendition | 2,819 / 12,970, copies 73% | 7,043 / 7,792, copies 73% |
| Relays for each segment, two segments warmed ahead | 0 / 12, copies 2.8% | 0 / 85, copies 6.9% |

The trigger was wrong too. Counting misses by title mistook a busy evening for a surge: at 94% load it started needless
relays and downgraded 36,895. Counting requests by segment, against the number of its holders, downgrades under 1.

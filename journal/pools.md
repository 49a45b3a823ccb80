# Pools: the shard introduces, and homes decide late

Figures are refused / downgraded per 100,000 in the simulator, on one seed unless it says otherwise. [Results](../docs/results.md) has the final ones.
[backing-off.md](backing-off.md) is about overload, and [cold-copies.md](cold-copies.md) about runs that few boxes hold.

## The problem

With [bookings](runs.md), a shard planned each run from books that were wrong just when it mattered. A live crowd two and a half times the size that
we had tuned for refused 18,168, where a plain tracker refused 0.3. Eleven mechanisms lowered rungs to make up for the books. A sweep of random worlds
showed that this was no corner: in half of them, over 1% of requests were refused that could have been served.

## Three designs

| | [Leases by the shard](leases.md) | [Bookings](runs.md) | Pools |
|---|---|---|---|
| Commit | 3c44df0 | 7b5679c | 27108cc |
| The shard | Leases one slot for each segment | Books a share of a few boxes for a run | Names up to 12 boxes for a run, and books nothing |
| A full box | Is never named | Queues by deadline | Says so at once, or cuts off a lower rank |
| The rung is chosen by | The shard | Both, in eleven places | The home, in three |
| Scheduler datagrams a request, calm | 4.3 | 0.8 | 1.4 |
| final-big | Not run | 18,168 / 14,416 | 0 / 2,124 |
| double-storm | Not run | 352 / 18,151 | About 10 / 10,000 |
| homes-collapse on real processes | Not run | 9,515 refused | 1.3 and 3.2 refused, with the [faster origin](origin-speed.md) |
| Slots that one home can hold | 30 | About 176 | About 90, and [now 30](hoarding.md) |
| Lines in the viewer, scheduler and box | | 9,740 | 11,640 |

The choice was made on 86 fresh worlds, counting those within 20 of the bound. Bookings had 38, `tracker` 48, bookings with five repairs 58, and a
sketch of pools without leases or keys 81. The sketch fell from 93% to 86% when it was charged two more round trips a transfer, which is what asking for a
lease would cost.

**So there is no lease request.** The holder signs its own ticket under the grant's key and opens the transfer with it. The box takes the ticket up as a lease, or turns
it away. That keeps one round trip, and the box still counts its slots alone. The price is that a box may spend a lease which its holder never hears of, so the
record has to hold bids too, and a lease that was cut off is paid on a proof that comes after its end.

## Each refinement taken away

c14e706 has a switch for each, as `-Dk.NAME=0`. These are worlds 2,120 to 2,239, of which 106 to 109 had ended when the table was read. One refusal is 20 to
100 per 100,000 in so small a world, so a difference of one or two worlds is noise.

| Without | Worlds over 20 above the bound | Mean excess | Mean downgraded | Verdict |
|---|--:|--:|--:|---|
| Nothing | 9 | 48 | 20,833 | |
| Cutting off a lower rank (`preempt`) | 14 | 176 | 23,614 | Kept |
| Run copies (`copies`) | 9 | 885 | 24,226 | Kept: one world refuses 84% without |
| The price (`stayPut=2 stepDown=2`) | 12 | 93 | 20,475 | Kept. Made steeper, with a wider margin, the worst world went from 4,621 to 2,200 |
| The ceiling after a close call (`ceiling`) | 9 | 46 | 20,742 | **Removed** |
| Middle rungs on a narrow line (`middle`) | 12 | 47 | 19,295 | Kept |
| Jam (`jamAlarms=999 jamTrips=999`) | 8 | 49 | 20,634 | Kept for [shared queues](backing-off.md), which no world has |
| Asking the second shard for the best rung (`best`) | 9 | 42 | 20,926 | No effect here |
| Relays ordered as a channel begins (`preseed`) | 10 | 49 | 20,870 | No effect here |
| Spreading a crowd's fetches (`stagger`) | 9 | 49 | 20,832 | Kept: 60% fewer busy tries in a large crowd |
| A second try at the upper rung (`upgrade`) | 8 | 48 | 21,088 | A little |
| Patience with slow boxes (`leisure`) | 8 | 47 | 21,518 | A little |
| A late claim to rank (`polite`) | 8 | 63 | 22,311 | A little |
| Viewers tell boxes of a restarted shard (`nudge`) | 9 | 45 | 20,818 | No effect here |
| Flagging a late fetch (`late`) | 8 | 42 | 20,973 | No effect here |
| Finishing a short tail (`tail`) | 7 | 47 | 20,822 | No effect here |
| Racing two sources (`race`) | 9 | 40 | 20,916 | No effect here |
| Asking only for upper rungs (`upper`) | 8 | 46 | 20,827 | No effect here |

The seven with no effect were each added for one large scenario, and have not been taken away there. They are the first candidates for removal. The cores
were meant to shrink, with half the constants. They grew by a fifth, and have 290 constants against 261.

## What failed

- **Insuring with the lowest rung alongside the top,** as the sketch does, downgraded 88,466 on slow-lines. The insurance takes the line, so the top is late, so it
  insures again. Where the line is the limit there is now one source, and one late choice of whichever has less to come: 450.
- **Naming relays evenly** gave the oldest by far the most guests. They are now drawn by their room for another, and less while they warm up.
- **A viewer's fair share of a relay** was held to 1.5 times the rung, as for runs. That was most of final-big's downgrades: 4,462 at 0.75,
  2,393 at 0.4 and 2,081 at 0.15, with no refusal at any. Viewers take turns at a relay, so the share says little.
- **Promising a newcomer the top rung for its second segment** would have met homes-live-final's mark. It made two worlds refuse, and was dropped.
- **An origin pass for one title** cost an ask at every change of title, just when shards were busiest. A pass is now the home's.
- **Asking a region's third and fourth shards** finds nothing unless the first two are away.
- **A price that weighed rare tries more** took two unlucky tries for a shortage, and 1.3% of random runs did not return to the top rung. Old tries now lapse by time alone.
- **The shelf filler chased its own gaps** in small warm worlds, copying 145% of what was played. With few fills at once while anyone watches, it is 24% there.

## Where the simulator and a drill disagreed

final-big on ten machines refused 0.8 but downgraded 26,512, against 2,124: the whole crowd stayed on the lowest rung. The drill was wrong. `--shrink 64` took segments
under the 100 KB below which a channel is not striped, and whole-channel relays are too slow for the top rung. A small copy recovered at `--shrink 6`. The threshold now goes by bit rate.

Striped, the same ten machines downgraded about 5% and refused nothing for 140 s. Then their load rose from 46% to 80%, and 12,341 were refused in all. The rise comes
as the crowd's first grants are renewed, which I suspect but did not confirm. A stripe costs four transfers a segment, and the simulator charges nothing for a home's CPU.
On 23 machines, a third busy, the drill agrees with the simulator: 1.0 / 2,629.

## What still refuses

Most worlds that miss by a little have an HLS player with no read-ahead. It must be promised a rung a segment before it asks, and then takes no other. When
most boxes leave or slow down at once, the promises already made cannot be kept, and the bound does not know that. Promising less (a margin of 2.8 for 2, four
holders for three, a larger fair share) moved those worlds by 40% at most, and mostly not at all.

The five worst fresh worlds, which refuse 23,000 to 99,600, all have a lowest rung of 4.8 Mbps or more. In one, each run sits on two to four boxes of 2 Mbps, for a rung of 12.
The bound adds up all boxes, and does not ask who holds what. A copy cannot help, since it comes from the same few boxes; striping runs across boxes, as channels are, might.
None of the 700 or so worlds that we tuned on showed this so plainly, and the rivals collapse there too, though in three of four by less.

A box that queues a request for a round trip, and does not refuse it, was not built.

## Details, as of 0.6.0

An `Answer` has: Grants, a pass and its origin's address, other origins if their shares are small, the live edge and its age, and which shards are down: those that no origin hears, by the word of at least half. A home with another list of shards ignores that, and asks for the directory. For a minute after several schedulers are drained or put back, it also says that boxes are moving, and viewers then try the region's other shards too. An ask carries reviews.

Of reviews: One viewer cannot sink a box: its complaints count once in a row, and less the more it
complains. A home before 0.5.0 takes every manifest with a nonce for corrupt, so its word on that is not heeded. A box that is reported silent gets no grants until it answers the shard; if many do not, the shard calls the roll.

A shard remembers a home's ask numbers for two to four minutes of silence. An ask that is replayed later than that costs one answer's grants, which only
that home could use.

## Details, as of 0.7.0

An origin that is silent or lacks a segment is avoided for 30 s, and a segment is missing only once no other origin is to be had.

A viewer keeps to one origin, unless that one's share of the cap carries fewer than eight like it. It then uses up to six. If an origin that has room sends under twice the top rung, the viewer tries others, and keeps to one that is twice as fast.

Boxes that anyone can reach are scarce, and are kept for viewers who can use no others. Every box, shelf and channel has its own order of shards.

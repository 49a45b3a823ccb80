# Viewers that report false times of arrival

## The problem

A box reads the queue on its line from one-way delays, by the viewer's clock. A viewer with a slow clock showed no queue, and the household kept 5 to 15% of its upload.
So could one that claimed to have held each packet, since the delay was capped by the round trip less that claim.

The box's own clock shows the whole round trip, but not which way the queue is on. A viewer whose own uplink is full looks just like a liar, and so does every viewer while the box's household downloads.

| Option | Against it |
|---|---|
| Floor the delay at the excess round trip, less 15 ms | A 200 ms queue on the way back holds the box at its least rate, for every honest viewer with a full uplink. Not built. |
| Ask a server for a second opinion | Datagrams to schedulers for every dispute. Built later, [for far routes only](#a-second-opinion). |
| Pause, and see whether the round trip falls | The other upload's sawtooth falls as far. Not built. |
| Doubt at the first heavy loss with unexplained delay, for ten minutes | A burst of lost pulls looked like loss, and one honest viewer got nothing from then on |
| The same after a second of unbroken heavy loss | The box's own answer to loss breaks the second: a perfect liar left the household 4% |
| **Doubt once heavy loss has added up to a second, or the clock has lost 50 ms; 30 s at first, then doubling** | The cases under "Left" |

A doubted viewer is judged by the round trip alone. The time held now only shortens the estimate of the round trip, and caps nothing.

## Figures

In virtual time, on a 20 Mbps line with 200 ms of buffer. The household's share of the line over 60 s, before and after:

| The viewer | Limit 200 Mbps | 20 Mbps | 16 Mbps |
|---|---|---|---|
| A clock that stands still | 5%, 99% | 30%, 99% | 35%, 98% |
| At half speed | 14%, 99% | 28%, 99% | 36%, 98% |
| 1% slow | 74%, 96% | 80%, 96% | 83%, 98% |
| Leaves out exactly the queue | 5%, 83% | 27%, **67%** | 31%, **70%** |

Honest viewers with a full uplink of 1 to 20 Mbps, with and without 1% of loss and a clock 1,000 ppm slow, got 80 to 92% of the line in 48 runs, each the same as before.

## The ceiling hid the liar

The [ceiling for short buffers](short-buffers.md) comes on after half a second of heavy loss, and ends that loss before a doubt's full second. The test of a liar that knows the queue passed by luck: over ten round trips
from 20 to 26 ms, the household kept 21 to 39% at six. Time under the ceiling now counts as overflow, if delay is unexplained and losses have not lowered the target, which a real short buffer does. The household keeps 98% at all ten.
Honest viewers with a full uplink get 88 to 96% on seven seeds, with and without 1% of loss.

## Left

A liar that knows the queue, under a limit that does not overflow the buffer, keeps that limit: behind 7 or 20 ms at 16 Mbps the household keeps 16%. So does a clock 1% slow behind 7 ms.
One that really delays its first answers, or acknowledges packets that it never got, cannot be told from a longer route by anything that the box sees.

## A viewer that really delays

It holds each packet for as much of 200 ms as the box's queue has not, so its round trip never moves. A route can hide only as much queue as its round trip, so only far ones matter, and loss is then the only sign.
Tried: where no route is nearer than 100 ms, any loss turns on the [ceiling](short-buffers.md). In virtual time, on a 20 Mbps line under a limit of 16, on three new seeds:

| | Household, beside a liar that hides 100 ms | 200 ms | 400 ms | An honest viewer at 200 ms with 0.1% of loss, of the limit | With 1% |
|---|---|---|---|--:|--:|
| As it is | 35 to 52% | 37 to 49% | 50 to 60% | 93% | 92% |
| The ceiling at any loss on a line that was clean | 34 to 44% | 37 to 49% | 50 to 60% | 82% | 92% |
| At any loss | 34 to 44% | 37 to 49% | 58 to 62% | 77% | 80% |
| The same, and it rises a third as fast | 78 to 84% | 50 to 79% | 58 to 60% | 79% | 76% |

I expected the first two to do, and they gained nothing: the ceiling is back up before the household's next loss. The third misses 80% too, and takes a sixth from every far viewer on a lossy line to slow a liar who gains nothing by it. None was kept.

Believing near routes over far ones was not built. A near viewer with a full downlink would then hold the whole box back, and the liar need only be alone.
What holds is the household's limit, and that a liar hides no more queue than it adds delay: `oneThatDelaysPacketsIsStillHeld...`.

## A second opinion

Nothing that the liar touches can show the queue, so the box asks someone else. A `Hello` is already an echo. It is sent only on a loss while no busy route is nearer than 60 ms, to a shard and an origin,
and the lesser delay counts, since either may be slow by itself. What that shows beyond a route's own excess is assumed to stand on the route for a doubt's time. The assumption is the one that a new route already took from older ones,
so it ends by itself if the route's least round trip falls.

In virtual time, as above, over 60 s. The runs with a liar draw nothing at random.

| | A liar hides 130 ms | 200 | 400 | An honest viewer at 200 ms with 0.1% of loss, by seed | With 1% |
|---|--:|--:|--:|---|---|
| No server answers | 79% | 42% | 48% | 93, 98, 98% | 93, 93, 93% |
| Servers answer | 98% | 97% | 92% | 90, 90, 95, 97, 95, 93% | 92, 93, 93, 90, 97, 97% |
| Questions in the minute | 1 | 2 | 3 | 6 | 7 |

No honest viewer was doubted in 24 runs, half of them with jitter and a household's upload. So their differences come from the questions' drawing on the same random numbers.
I first asked only when the routes admitted to no queue. A liar that hid 130 ms of 200 then was never asked about.

Those runs greeted both at once. That could have sent a region's origins 77,000 datagrams a second, outside their [turns](turns.md), so an origin is now asked only if the shard shows a queue.

It has not run on real processes. Those runs also showed that a viewer at 200 ms gets only a quarter to a half of the limit in the minute after a household's upload, at 0.1% of loss, with or without this. That is not traced.

## Details, as of 0.7.0

A box whose viewers are all over 60 ms away, and that loses packets, also times a greeting to a shard about every 10 s, and to an origin if that shows a queue. It holds back a viewer that denies the queue that both show.

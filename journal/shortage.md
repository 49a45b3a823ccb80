# Shortage: who gets which rung

This is version 0.2.0's design. [runs.md](runs.md) says what has replaced it.

## The cap and the links

When a region loses 97% of its boxes, 4,000 transfers stall at once and all need rescuing within 2 s. A controller that
steps the rung down over several periods is too late, and one that is quick enough oscillates.

So these have no controller. Each is a token bucket in which a dearer choice needs a fuller bucket, on a log scale from the
lowest rung to the top. The level drops to the right rung within the burst, 0.4 s, and rises as fast. In the first
simulation the origin ran at its full rate through the outage, 2.3 in 100,000 were refused, and the top rung was back the
second after the boxes could lend. A bias from a hash of the viewer keeps one viewer from flapping between two rungs.

## The boxes

A bucket cannot do this for slots: a top-rung transfer already holds the slot that ten low-rung ones need. Measured with
20,000 viewers on 5,600 boxes, which can carry about 2,750 kbps each, and with 85% of a fleet lost in a second:

| Controller | Mean kbps under overload | Refused per 100,000 in the loss |
|---|---|---|
| Lower by up to 0.8 rungs a second while last-resort asks fail | 2,094 | 174 |
| The same at 3 rungs a second | 1,568, swinging from 430 to 3,100 | 22 |
| Grant the share of asked bytes that the shard is seen to carry; raise it 2% a second | 2,529, mostly within 10% | 31 |

We had assumed that the gain only needed tuning. It cannot be tuned, because a change takes a transfer's length to show.
But a full shard's grants are its capacity, so there is no need to search for it.

Applying that share to the origin as well was a mistake: the cap went partly unused, and the collapse's mean fell from 2,711
to 2,604 kbps. It now applies to boxes only. Even so, the share recovered too slowly after the first seconds, and the surviving boxes sent the lowest rung for the whole
outage. It now rises quickly while the origin has more than the lowest rung to give: downgrades fell from 45,500 to 41,600
with the same refusals. Live renditions are exempt, since their lower rungs have few relays.

## The order

Trying every pool at the top rung before any at a lower one takes up to five asks. Letting the neighbours lower first would
take fewer, but leave the cap idle. With the full order, a region that has lost its pool plays about 3,260 kbps, where its
link and the cap allow 3,200 and the few surviving boxes add the rest.

## Details, as of 0.6.0

| Short of | What happens |
|---|---|
| Boxes | Lowest rungs that are due cut off other uploads. Reading ahead always tries the top rung. A home lowers what it promises, by chance and a rung at a time, as its promises come late or its few tries find boxes full. Shards of a warm fleet order no run copies. Where a title has no cheap rung, the first copies for a crowd of 20 go before its viewers. |
| The cap | The origin ranks transfers too, and a home that cannot wait is sent from a full one to one with room. The first copy of a lowest rung that a crowd awaits goes ahead of viewers, and further copies go behind them, unless it has not spread within 6 s. |
| A region's inbound link | Each shard outside has an equal part of it. Past that, guests are granted only the lowest rung. If that is not cheap and three boxes in a row send it at under half its rate, a home leaves the link alone for 8 s. |

## Details, as of 0.7.0

| Short of | What happens |
|---|---|
| Boxes | Lowest rungs that are due cut off other uploads. A home lowers its promises a rung at a time, while reading ahead still tries the top rung. For a minute after a sudden loss, it promises whatever its recent intake would bring. One that cannot read ahead greets its boxes before each promise, and promises less while they are leaving. |
| A region's inbound link | Past their part of it, shards outside grant the region's viewers only the lowest rung. A viewer tries an upper rung with one transfer, and goes on only if that is fast. |

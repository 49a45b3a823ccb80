# Hoarding: how many slots one home can hold

## The problem

With [leases](leases.md) a shard counted each home's slots, and allowed 30. With [pools](pools.md) it hears of no lease, and any grant can hold a slot. A test
that asked for a second held 96. Grants last 100 s, and the limit was on their rate, 128 in 16 s, so a patient home could have had 800. Holding a slot for a whole lease
stays within the allowance for urgency, so others could not have cut those off.

## Options

| Option | Why not |
|---|---|
| Refuse grants past 30 | A viewer that changes channel three times, or whose boxes have gone, would get none for over a minute |
| Believe a home that says that it is done with a grant | That is the lie |
| A burst of 30, and then a rate | Passes the quick test, and bounds nothing |
| Shorter grants past a number | The homes in trouble would have to ask most often |
| Boxes report who holds their slots | A datagram for each lease, and seconds late |
| **Withdraw one grant for each past 30** | Chosen. It costs a datagram, but only for homes that are over. |

`Holdings` logs each grant in 32 bytes for its life. Keeping only the grants of homes that pass a count would have saved that, but leaves the earlier ones out of the bound.

## What went wrong

**The oldest grant is often the best.** Where half of all pairs cannot connect, a home goes through 30 grants quickly, and lost the boxes that it was using. One world
downgraded 6,414 for 3,586. A grant that its holder has reviewed now goes first, which gives 3,448, and nearly all that are withdrawn were never used.

**Repeated asks** on a path of 500 ms brought over 30 grants before the first was used. From the third in a row they ask for three boxes.

**What it still costs.** In such worlds with one or two shards a region, schedulers handle 5 to 20% more datagrams. One whose shards were at their limit downgrades 11,544 for 7,583.
A `Withdraw` that is lost leaves its grant standing, which its holder cannot arrange.

## Twelve grants

An honest home uses at most 12 slots at once, but needs more grants than that: 7 to 10 for this run, as many for the next, and 12 for a channel. Boxes do not know of each other, so only fewer grants can bound a liar.
With 12 in place of 30, 50 warm random schedules refused 4,312 for 4,273 and downgraded 13,275 for 12,499. From 40 s after the last fault they downgraded 38 for 8, and seed 920035 recovered late. So it was undone,
and `LiarsTest` still has its test that is expected to fail.

## Why slots cannot be fewer than grants

A box honours a grant without a word from a shard or another box. That is what lets viewing go on while schedulers are away. So each box that a liar calls sees just what it would see if an honest home had chosen it,
and must answer alike. A liar therefore holds as many slots as an honest home has boxes to choose from. Twelve slots mean twelve choices, which was tried above, or a shard's consent to every lease, which would end viewing with the shard.

## Details, as of 0.6.0

A live viewer's upper rung counts only as soon, and so waits behind relays, until five eighths of a segment's time are left. It believes a viewer's top three ranks for two segments at once, and then at the rate of play. Origins allow more, and copies get more from both.

A dishonest home can hold 30 slots through each shard. A shard sees grants and not leases, and an honest home with three pools
  needs 30 grants, so the two look alike. A lower limit would stop nobody who can enrol a second home.

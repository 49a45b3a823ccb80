# Crediting exactly once with a little state per box

## Problem

The ledger must tell a repeat from a new receipt for 14M boxes at 2.75M receipts a second. Lease numbers have gaps, a
term lasts anywhere from seconds to days, and receipts reach a box up to 5 s out of order. Forgetting is safe, because the
answer can be "expired", but an honest box then goes unpaid. The hard case is an hour's outage over hundreds of short
terms, followed by a lost answer.

## Options

The sizes are arithmetic; only the last option was built.

| Option | Per box | Why not |
|---|---|---|
| A set of all receipts | Unbounded | Ten billion more entries in each peak hour. |
| The highest lease credited | 12 bytes | A gap below the mark looks like a credited lease, so it would be acknowledged without credit, or every retry would expire. |
| A batch sequence number kept by the box | 8 bytes | Trusts the box. An old disk or a replay is credited twice. |
| The last datagram's 33 leases | 396 bytes | 5.5 GB in every snapshot. |
| The two highest terms, each with a top number and a 64-bit window | 40 bytes | Chosen. |

The window is small because the box does the work. It holds a receipt for 5 s so that stragglers sort in, sends in lease
order with one batch outstanding, and cuts each batch to fit the window. Safety rests on none of this: a box that breaks
the rules only expires its own receipts. The price is more round trips after an outage, 150 for an hour of 12 s terms, and
batches that cover about 21 s of uploads instead of 30, so 5.2 receipts to a datagram instead of 6.9.

`CreditTest` runs that hour with 10% of datagrams lost, doubled or delayed by up to 20 s, commits whose answer is lost,
and box restarts. No receipt expires. `AccountsTest` holds the window against a full set, in random order.
In `sim` of the server-faults scenario all 1,823,640 receipts were acknowledged and none expired.

## A wrong guess

The first version answered "expired" for any key epoch that the replica did not hold. That is right for a retired epoch.
But just after a rotation, a viewer can have the new key before the ledger does, and the box would have discarded a good
receipt. An epoch ahead of the replica's now gets no verdict, and the box sends the batch again.

## Keeping terms in order

Remembering only the highest terms needs ids that rise, through restarts and lost disks. They were first taken from the
shard's calendar, so a box that restarted and met a scheduler running behind had its honest receipts expired.

| Option | Why not alone |
|---|---|
| The box's calendar | Boxes without a clock battery are less trustworthy than schedulers. |
| The highest term, on the box's disk | The disk can be old or empty. |
| More terms in the ledger | 20 bytes a box for each, and it only widens the skew that is survived. |
| Ask the ledger before lending | Playback would wait for the ledger. |

The box now takes the greater of its disk and the ledger's answer, which it gets during the 12 s that it must wait anyway.
The question goes through the log, since a deposed leader's answer could be low. With that answer ids are plain counts. They
could have gone on following the calendar, but then one start without disk or ledger would be enough to lose credit. As
counts they stay far below any calendar, so it takes two. Closing that last gap needs either a ledger that forgets nothing or
a box that will not lend while the ledger is down; [later work](receipts.md) narrows it.

## Bounding a receipt

The holder's proof named any number of bytes up to 2 GB. The ledger has no catalogue and a receipt names no segment, so the
bound has to come from the scheduler. A field of its own would have changed the answer, the ticket, the batch and the receipt
file. Instead it replaces the mint's lowest byte and fills spare bits of a word that the mint already covers: no more bytes,
no more MAC rounds, and 56 bits left to guess, one datagram a try. A multiple of the mean segment size would have needed no
change to the catalogue, but would reject honest receipts for a film's busiest scene.

At 500,000 receipts a second from 1M boxes, on six shared cores, two runs each: 291,000 and 299,000 receipts per CPU-second
before, 293,000 and 322,000 after.

The first build put a worth in every mint, so a ledger that had not been upgraded rejected every receipt. On a loopback cluster
of 12 boxes whose schedulers were upgraded first, 369 of 2,479 honest receipts were lost while `status` showed all healthy.
A title published by the first version has no known largest segment anyway, so its leases now keep the old mint. The same
run then credited 2,371 of 2,371.

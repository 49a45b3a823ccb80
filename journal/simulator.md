# The simulator's design

## One world for both harnesses

A drill on a thousand hosts has no coordinator, so each host has to work out its own boxes' fates, and the simulator has to
get the same ones or the two cannot be compared. Every hidden fact is therefore a function of the seed and a home's number.

- Hashing each box against a share gives binomial noise: 1% of 1,400 boxes is 14, give or take 4. A Feistel permutation of
  the region's numbers gives exact shares and evenly spread departures, still in constant time for one box.
- Unrolling each box from 14 days ago costs about 500 sessions for a flaky one, each time anyone asks whether it is online.
  Instead the timeline is anchored in the steady state ten minutes before the run, with a length-weighted spell, and unrolled
  forwards and backwards from separate streams. The past is drawn only by the host that needs the box's history.

Where the format is silent: a viewer starts every title at a random segment, not just its first; a box's habit is centred on
its own time of leaving; an event's outage is laid over a box's ordinary churn and does not restart it.

## One thread was not enough

The first version had one calendar queue, and one object for both ends of a transfer. The guess was that an event would cost
well under a microsecond. On the 28,000-box calm evening it took 125 s for 59 million events, 2.1 microseconds each, with
2.5 s of that in the collector. The profile was flat: the top entries were the first lines to touch a viewer's or a box's
state. With 46,000 homes woken in random order, nearly every event starts with cache misses. At that rate a full region,
with 714 million events and 30 times the memory, would have taken 25 minutes at the very best.

| Option | Verdict |
|---|---|
| Flatten the cores' objects into arrays | The cores are the product. Bending them for the simulator is the wrong way round. |
| One thread for each region | The largest scenario that fits has one region. |
| Optimistic execution with rollback | Needs cores whose state can be copied. |
| Conservative windows | Nothing arrives sooner than half a round trip, 4 ms here, so lanes can run that long without hearing from each other. Chosen. |

The number of lanes depends on the scenario alone, and mail is taken in by order of sender, so the report is the same on any
number of threads. A calm window holds a few hundred events, too few for an executor or a blocking barrier, so threads spin and
claim lanes. A window waits for its lanes and not for its threads, which keeps it usable on a busy machine.

The calm evening then took 11.7 s on 11 threads. The two runs are not like for like: between them the scheduler stopped
making needless copies, which cut the events to 32 million. For each event, the time fell from 2.1 to 0.36 microseconds.

The price was in the transfer model. The two ends now live on different lanes, so the source owns its uplink and tells the
holder each change of rate half a round trip later, and the holder applies its downlink and its region's link. The source never
hears that a holder is slower, as if the path had a buffer of one segment. Bytes are conserved on every link, and the holder is
never ahead of the source. The alternative, where the holder owns the position and tells the source when it has finished, would
leave a share of the uplink idle for a round trip after every transfer.

## Does the random mode find anything?

Ten bugs were planted in the cores, one at a time, and seeds 1 to 150 run against each.

| Planted bug | Seeds that caught it |
|---|---|
| The ledger credits a repeat | 150 |
| A release frees any slot, not the one that it names | 129 |
| The limiter runs at the full cap, with its burst on top | 97 |
| The viewer's timer has no margin | 69 |
| A viewer counts its lease from the answer, not from the ask | 23 |
| A box opens a new term before the old one has ended | 19 |
| A restarted box lends at once | 8 |
| A scheduler counts a pledge from when it reads it | 4 |
| No margin for clock drift | 0 |
| A restarted scheduler keeps its cookie key | 0 |

The last two show the mode's limits. In 3,000 seeds the missing drift margin was caught once: drift moves the end of a term by
24 ms at most, and opening the next term takes about as long in round trips. The cookie key was never caught. It matters only
if a box's very first pledge of a term is resent across a restart.

It also found real bugs. With cold caches, background copies competed with viewers for the cap as equals, and a hundred boxes
asking every 50 ms won: 13 of the first 1,000 seeds never got their service back. And a box that restarted with fewer slots
advertised the lower number at once, while leases from its old term were still running (41 seeds in 10,000).

## What a home costs

The whole fleet is 25 million homes. A heap dump of a hundredth of it, during the live final, with each array charged to the
field that holds it, gave about 6.5 KB a home, apart from what shards keep for the catalogue at any size:

| Part | KB a home |
|---|---|
| The product's cores: shelves, receipts, requests in flight, uptime history, counters, and the shard's record of the box | 3.8 |
| The checker: 45 s of leases, and unanswered receipts | 1.2 |
| The calendar | 0.7 |
| Machines, transfers, modelled caches and the rest of the harness | 0.8 |

The calendar was a fault. It reused any empty page for any millisecond, so a page that had grown for a busy one came to hold a
single timer that was hours away. Pages are now pooled by size, which took them from 156 MB to 49 MB in that run. Judging
leases and dealing warm caches also ran on one thread, and now run on all.

Nothing else was worth it. The cores alone are about 100 GB at full size, so even a free harness would not fit in 125 GB with
room to collect. A sixth of the fleet runs in under ten minutes on 32 cores, and its figures are those of a tenth.

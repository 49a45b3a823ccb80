# Leases: who may book a box's slots

This is version 0.2.0's design. [runs.md](runs.md) says what has replaced it.

## The problem

Leases must never exceed a box's slots, across scheduler failover, at 2.75M grants a second and 14M boxes.

## Sources read

- Doorman's design document (`youtube/doorman`, `doc/design.md`), its first third. Capacity is leased down a tree and a new
  master relearns it from clients for one lease length. It is cooperative, and grants whatever is asked for when it has
  no configuration. The nesting is what we want; the softness is not.
- Chubby, at second hand, through the Distributed Systems Field Guide's pages on its sessions and failover: 12 s leases,
  a client's view that ends before the master's, and a new master that takes a new epoch and assumes the longest lease
  that the old one could have granted.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Replicate each grant | A commit for each decision. The ledger needs large batches and tens of milliseconds for this rate; the budget for a decision is 30 ms in all. | Not built |
| Elect a master for each shard and fence by epoch, as Chubby does | Control comes onto the failover path, and counters break when a disk comes back old | Not built |
| No leases: the box turns the surplus away | This is the `tracker` rival. See `lab/docs/baselines.md`: it refuses far more once slots are scarce. | Built as a rival |
| The box lends to one shard for a term, and the shard leases within it | A term of idleness after a failure, and renewals | **Chosen** |

## What we changed from the first design

**No shard ownership.** The plan had shards with ordered lists of schedulers. But if safety comes from the box alone,
nobody needs to know who runs a shard. A shard is just an address in a ring, and boxes and viewers both walk on to the
next. "Two schedulers believe they run one shard" stopped being a state.

**The pledge says how long the box held the stamp.** Counting a term from the echoed stamp alone ages it by one renewal
interval, so the term has to be two intervals plus a lease: 19 s for the same traffic. With the holding time, on the box's
clock and less the drift margin, it is one interval plus a lease: 12 s. That matters, because a box that returns after an
outage waits one term, and viewers should be back on the top rung within 15 s.

**Retries do not extend the term.** Otherwise a box that keeps trying a dead shard stays bound to it for ever.

**The box frees the slot, and that message is its renewal.** A release from the viewer would be one more datagram, and
riding on the viewer's next ask would hold a 1.6 s transfer's slot for 4 s. Busy boxes thus renew for nothing. On the calm
evening a shard gets 1.0 spent reports and 0.63 idle renewals for each request.

**No hand-back.** A box that wants to move just stops extending. That idles it for a few seconds, and removes the message
whose late or repeated arrival was the likeliest source of bugs.

## What went wrong

Random runs found one overbooking, and it was in the advertisement, not the leases: a box that restarted with fewer slots
announced the new number at once, while leases of its old term were still running. It now announces when it next lends.

The length of the term is in `trade-offs.md`.

# Receipts that nothing honest can expire

[The first design](ledger-duplicates.md) lost honest credit in three ways, and runs would have added a fourth.

## Runs

A box now issues a run's leases itself, and dozens of runs are open at once. A window of 64 lease numbers would expire the slow ones.

| Option | Per box | Result |
|---|---|---|
| A dense sequence number chosen by the box | No more | Not built: a box and a holder in league could draw any number of receipts from one grant. |
| A grant reserves consecutive numbers, and the box holds back all later grants' receipts | No more | Built first, and passed its property test. But credit waits for the oldest open run, up to two minutes. |
| The highest lease credited, for each of 64 grants | 56 more bytes | Not built. |
| The same for 27 grants, in the words that the windows had, holding back only beyond that | No more | Chosen. |

A mark cannot tell a gap from a repeat, so the acknowledgement rests on the box sending a run's receipts in order. It waits 5 s for a
late proof, and drops one that is later still. A box that breaks the order cheats only itself. The old layout stays for old receipts:
replaying an old log under a narrower memory could drop credit that had been acknowledged.

The run's leases, their worth and the mark for copies take the mint's lowest 15 bits, so tickets do not grow. That leaves 49 to guess.

## Pools

A pool leaves 5 to 30 grants open on a box, and 256 on a live relay, each for up to 100 s. Sizes are arithmetic, for 14M boxes.

| Option | More memory | Result |
|---|---|---|
| Keep 27, and hold back | None | Correct, but a relay's credit waits up to 110 s for grants that nobody uses. Kept for blind starts, and past the deepest memory. |
| A fixed 512 | 6 GB | Every box pays for the few relays. |
| Only the grants that were used, or forget by the clock | Unbounded, or none | The ledger cannot tell an ended grant from a box that is switched off with its receipts. |
| Each batch says how deep to remember | 4 bytes a box, and 16 plus one a grant past 27 | Chosen. The 27 stay where they were, so an old snapshot is a new one with no older marks. |

A lost notice used to make a grant unleasable once 27 later ones had been sent. The box now counts a skipped number as open until that grant would be void.

## How long a receipt is held back

In 3 of 10,000 random runs, receipts still waited when the simulator stopped. In the one traced, the box had begun a new term, and a grant of the
old one ran its whole life: 103 s, then 4 s for a last lease, 10 for its proof and up to 5 until the next try.

| Option | Result |
|---|---|
| Remember two terms of runs | Not built: four more words a box and a new format, and a third term waits all the same. |
| End a term's grants with it | Not built: they are what carries viewers through a scheduler's failure. |
| End a grant 80 s after it first stands in another's way | Chosen. It loses at most 23 s. The longest wait in those three runs fell to 99 s, from 119 in the one traced. |

## Calendars

A box that started without the ledger took its terms from a calendar. Two such starts, the second from an old disk with the calendar ten
minutes behind, expired all 44 receipts. Finite memory needs some order, so the aim was to make it matter as little as possible.

| Option | Why not |
|---|---|
| Do not lend until the ledger answers | Playback would wait for the ledger. |
| Remember the gap below the highest term | Survives one such start, not two. |
| A record for every such start | Grows without end. |
| One more record for a box that has made any | Chosen. It remembers eight starts, in any order. |

The same steps on real processes now credit 618,357 of 618,357 bytes. Losing any takes eight earlier starts with later calendars, and a lost disk.

## Retired keys

Retiring an epoch expired the receipts that boxes still held: 14.4 MB served, 3.8 credited. Waiting until the ledger has seen none for a
while would miss every box that is switched off with some on its disk. So the key stays for the ledger alone, and `--stolen` removes it.
The price is that a theft nobody has noticed can forge receipts for at least 30 days more. Retiring with 30 receipts held credited all 30.

## Upgrades

An older ledger took a mint that it did not know for a forgery. A receipt now names its form, and an unknown one gets no answer. Version
0.2.0 would have ignored that field, so the batch has a new message id, which it drops. With new boxes and that ledger, 47 receipts
waited, and all were credited once it was upgraded.

## Details, as of 0.6.0

A receipt's journey:

1. The holder gives the box a proof of the bytes that it verified, within 30 s of the lease's end. It also proves its total for the grant so far.
   The box keeps the latest total on disk, as one receipt for all those leases. Once it has sent that, each further lease has its own.
   It keeps the leases' own proofs too, and sends them if a copy of its disk has claimed part of the total.
   A late proof is dropped only if its grant has ended, and a receipt of a later term, or of a grant 27 later, has already gone.
2. About 30 s after a receipt last grew, or up to 90 s on a busy box whose grant is still open, the box sends a batch: in lease order, one at a time, until answered. In an outage it backs off to one
   datagram in 10 to 20 s, and afterwards sends some 15 batches a second.
3. The leader checks the scheduler's mint and the holder's proof, commits with fsync on a majority, and answers.
   A follower sends a box to the leader. If a box comes back unanswered, the follower itself takes batches there for 10 s, through the admin port.

A receipt is expired if it is: Below what the ledger remembers, as a replay is, a total that only overlaps what was credited, as one from an old disk may, under a key [retired as stolen](../docs/security.md#rotate-keys), or under one that is lost: the ledger hears control, control has heard every server since its last restore, and the key does not come for a minute.

The ledger remembers which leases were credited, in any order, for a box's last 27 grants, and up to 1,019 for a box that says it has more open.
The box holds back any receipt that would push an open grant out of that memory, so no outage, lost answer or later grant expires an honest receipt.
A new term of the same start does that to all of the last one's grants. The box ends such a grant within 80 s, so the wait is under 100 s.

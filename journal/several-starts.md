# Remembering several starts of a box

**Problem.** The ledger remembered one ordinary term for each box, and expired whole a total that overlapped what it had credited. So each mistake about which
folder was the original cost money: [a second box](bugs/second_box_expires_first.md), [an unnoticed copy](bugs/copy_between_volumes_unnoticed.md),
[clones](bugs/disk_clones_lose_credit.md), [a read error](bugs/passing_read_error_expires_receipts.md). Paying twice would be worse, so
[`check` was mended](bugs/check_misses_lease_paid_twice.md) first.

## Terms

Only the last of these was built.

| Option | Against |
|---|---|
| Make every start blind | 200 more bytes a box and 8 a start, and only 27 open grants. Still only two starts are open. |
| A token on the disk that owns the ordinary range | A snapshot of a running disk has the present token. |
| Drop an earlier start after so many grants of the next | After an outage, one clone's backlog would pass that count before the other retried. |
| **Keep a few starts beside the account, over a floor** (`OpenStarts`) | Memory for every box that restarts |

A start that was ever credited has a memory, or lies at or under the floor. Any other is new. Accounts had an unused list beside them, so a record's layout is
unchanged, and an empty list means what 0.5.0 meant. Entries of version 5 keep their own rule. Replayed under the new one they would credit receipts that had
expired, and replicas with different snapshots would part. `SharedAccountsTest` replays random logs that 0.5.0's own classes wrote.

Heap after a collection, for 14M accounts in one `Accounts`, one run each:

| Starts of each box that have earned | 0.5.0 | Now |
|---|--:|--:|
| 1 | 2.62 GB | 2.98 GB |
| 2 | 2.62 GB | 3.62 GB |
| 3 or more | 2.62 GB | 4.29 GB |

A start's first receipt took about 1 µs to apply in that run, against 0.2 to 0.4. The machine was overloaded, and other receipts showed no clear change.

`TermIds` keeps its leaps, since they are what tells two starts apart. A twin that a scheduler turns away still makes blind starts: with an ordinary one it could be told to stand back for the very box whose place it has taken.

## Totals

The ledger keeps marks and not bytes, so it cannot pay the rest of a total. It now says that a total is *partly credited*. The box has kept each lease's own proof
(`SingleProofs`), and sends those. That is one more record of 55 bytes in its file for each lease. A total that lies within what was credited has nothing left to claim.

## Which clone lends

The ledger tells a box when it credits a start under a later one. That box offers no slots for an hour, and then begins a later start itself. If the twin is still
there, it is told in turn. Stopping for good would let a clone that ran for a minute end the original's earnings.

## Left

- Clones at different schedulers both lend until each has been credited, and again for about that long each hour. Until then each sees just what a lone box sees: a box that
  restarted also asks for its term twice. To close that, every start would have to wait for the ledger, and for an earlier start's silence.
- Only a few starts of each kind were open. [Recent ones are now kept too](recent-starts.md).
- Neither a blind start nor an ordinary one is told of the other, so [a blind start now ends](bugs/blind_clone_never_stands_back.md) once it can.
- A lease whose own proof never reached the box is lost if its total overlaps.

## Details, as of 0.6.0

A starting box asks the ledger for its highest term and counts up from that, so its disk may be old or empty. If there is no answer,
it lends anyway, in a range of ids that the ledger remembers apart, until 30 to 60 minutes after an answer comes. It does the same while a restored ledger takes notes, since a forgotten close may
remember any term. Calendars only order these starts: one is taken for old if over 4,096
earlier ones read a later time and the box has lost its disk since. The box then moves to a new term.

A box on a [copy of a folder](../docs/box.md#copying-or-moving-it) lends nothing. Of boxes on clones of a whole disk, their scheduler lets one lend, and another takes over when it goes. Clones at different
schedulers are all paid: the ledger tells a box whose start is under a later one, which then lends nothing for an hour. A twin that a scheduler has turned away moves to a range
of its own, as if it had no answer.

Of each kind, the ledger keeps open up to 64 earlier starts that it has heard within its group's last 268M receipts. However old they are, it keeps the box's highest start and two others,
or eight once it has had so many, and four that were made without its answer.

The ledger's memory: About 225 bytes a box, 48 for each earlier start that is remembered, one for each open grant past 27, 8 or 16 for each with a skipped lease, and 200 and 8 a start for one that has lent without the ledger's answer; 14M boxes take 3.4 GB of heap, 4.7 once each has started three times, and 0.7 more until a restore is reconciled

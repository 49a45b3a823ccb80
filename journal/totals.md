# One receipt for a grant

**Problem.** Each lease made a receipt: 1.4 a request on demand and 5 to 9 live, with the relays' own. Pushed parts would make 11 a viewer-second.

| Option | For | Against |
|---|---|---|
| Any range, with its first lease in the receipt, as first planned | Credit flows every 30 s | The holder must learn where the box has cut, and a proof that crosses that news covers a lease twice. A byte more in the message, the box's file, the log and the notes. A live grant still gives four receipts. |
| Only totals, sent when the grant is over | One proof | A short viewing is credited two minutes later. |
| **Each close has two proofs: the lease's, and the total from the grant's first lease.** The box keeps the latest total, and falls back on single leases once it has sent that. | Nothing to agree on. No record grows, and boxes of 0.4.0 pass over the second proof. A lost proof is made good by the next. | 12 bytes and a MAC for each lease. Credit for a grant in steady use waits until it ends. |

The ledger credits a total only if none of its leases is marked. One that merely overlaps is *expired*, not *credited*: an old disk can bring back a shorter total, and an
acknowledgement would then count two receipts where the ledger has one. The ledger does not store where a total ended, so it can confirm a repeat only while no later lease is marked. A box therefore never puts both in one batch.

## When to send it

`homes-match` with pulling relays, seed as in the file: 32,125 requests in 110 s, half of them live.

| | Copies and relays | Live viewers | On demand | For each request |
|---|--:|--:|--:|--:|
| Leases, which were the receipts | 53,581 | 86,153 | 33,323 | 5.39 |
| A total goes after 15 s without growth | 15,158 | 19,473 | 8,525 | 1.34 |
| **On a busy box, after 60 s while its grant is open** | 11,201 | 11,371 | 8,257 | 0.96 |
| Grants that were used, which is the floor | 11,201 | 11,370 | 8,246 | 0.96 |

I had expected the first rule to do. But a live viewer turns to each spare source only now and then, and every lease after such a pause had its own receipt.

## A last call

A grant that was used for all its 100 s was credited up to 142 s after its first upload, against a promise of 120. A total now has a last call at 113 s. Alone that would make a batch for
each, so from some age on a total joins any batch that leaves, even if it may grow; its later leases then have their own receipts.

One box in `TotalsTest`, for an hour, with viewers who each use one grant after another to its end, at 4 s a lease. One seed:

| Joins from | Longest wait | 12 viewers: receipts a grant | batches a minute | 40 viewers: receipts a grant | batches a minute |
|---|--:|--:|--:|--:|--:|
| No last call | 140 s | 1.00 | 2.2 | 1.00 | 2.3 |
| Never | 118 s | 1.00 | 5.9 | 1.00 | 10.3 |
| 103 s | 118 s | 1.00 | 3.2 | 1.00 | 4.3 |
| 98 s | 118 s | 1.00 | 2.6 | 1.00 | 3.2 |
| **93 s** | 118 s | 1.13 | 2.2 | 1.12 | 2.5 |

The ledger is sized by batches, so the last row won. With leases of 2 s it gives 1.35 receipts a grant.

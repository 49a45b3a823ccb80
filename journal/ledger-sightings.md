# A ledger group that has gone back must say so

## Problem

Two losses were on record as impossible to notice, and a model tester showed both on real processes.

- Two replicas came back with old disks beside a third that had lagged. All three were healthy, and 3,200,401 acknowledged bytes were gone.
- Three folders as `init` made them founded a new group, since control had been down when it should have set its mark. A closed period's 3,200,401 bytes were owed again.

They are impossible only inside the group. Its three disks are just what they would be had the credit never been given, so the evidence has to lie elsewhere.

## Options

Only the chosen ones were built.

| Who keeps the evidence | Verdict |
|---|---|
| Boxes, as a count of what was acknowledged | A box can lie, and one could keep a group down. The count would have to be signed, on every answer. It also arrives only once the group answers boxes, when it has already gone on. |
| Boxes, by keeping answered receipts until a close | The only way to get the credit back. But a month's receipts do not fit a box, and the ledger forgets old leases, so it could not tell them from replays. |
| `payouts/` | It is on the operator's host, and knows only closes. It remains the last check, at `close`. |
| The directory, with a count in place of its mark | Every credit would make a version for all homes to fetch, and it needs control's quorum. |
| **A small file on control's replicas, three origins and three schedulers** | Chosen. It needs no quorum, and there is no credit for long without a scheduler. |

| What they keep | Verdict |
|---|---|
| The count of receipts, with the accounts' forks | Reconciling lowers the count, and a fork has no name until its first claim. Each would be a false alarm. The group would also need a new stored state for "has lost credit". |
| **The lineage, term and index of a committed entry** | Chosen. Raft says that some disk reaches it, so there is no false alarm. A group that waits stays behind it, so the state needs no storing. |

| What the group does | Verdict |
|---|---|
| Goes on in doubt, as after a restore | It then forks, and the right disks can no longer be put back. |
| **Takes no part, and names three remedies** | Chosen: the latest disks, a newer backup, or `recover`. Boxes hold receipts for three hours. |

## The rule

A starting replica takes no part until a server outside its group has answered, and one of the three disks reaches every sighting of its lineage.
That is one more condition in `Rejoin`. A peer that leads stands in for the answer, so restarting one replica needs nobody else.

- `recover` already moves the term a billion ahead, so it voids earlier sightings with no new mechanism, on all three replicas.
- A server keeps the earliest entry at which the totals were reached. Otherwise an election or a read would count as lost credit.
- When a restore brings a new lineage, the old one's sighting is moved out of any disk's reach. Three disks from before a restore then wait too.
- The count of periods [falls only at a `reconcile`](bugs/recovered_ledger_pays_period_again.md), and every `close` is held against it.
- The file `founded` is the same as a `recover`, and is removed once the replica serves. It used to switch the guard off for good.

The directory's mark stays. It is in control's backups, so it outlasts the loss of every server's disk, and servers of 0.7.0 have nothing else.

## Cost

- A ledger group that has no leader cannot start while control and all six other servers are down. Its `/health` already failed then.
- A silent one of them delays such a start by up to 3 s.
- Each of nine servers syncs one small file up to twice a second for each group that gives credit. Acknowledgements do not wait for it.

## Left

The last half second of credit may be unreported. And a group goes on if the only servers that answer were away when the credit was given.
Waiting for all nine would let one dead scheduler stop the ledger. Waiting for a majority of control would make the ledger depend on control.
A late server's sighting is not held against a group that has gone on. Terms are used again after such a loss, so that needs more than a position: each leader's count of receipts at its election would do.

## Wrong guesses

I first meant to raise the floor of the votes to the sighting. But a session's floor can only fall, and the answer may come later than the peers'.
And the sighting cannot be held against each peer's lowest answer, as the floor is: a leader may have reported more since then.

# Recovery: no copy is given up for one that has not heard it

## Problem

Seven faults, each reproduced on real processes with the documented commands. In each, something came back from an old copy and was taken
for the truth because it came first, had the right name, or had the higher calendar.

| Story | Before | After |
|---|---|---|
| Control is restored, and meets a stale scheduler 20 s before the rest | Cap 400 Mbps, not 8; a revoked home plays; a purged title is listed | All three hold, also with the rest 70 s late |
| The same with an old disk and a new epoch | No good home plays | They play |
| An origin is down for a new URL, token and signature; the other then stops | `status` passes, 4 of 4 refused | 4 of 4 play |
| Control is restored after the backup's edition was purged | 404 | The later edition plays |
| `segments/` is restored after a manifest key's retirement | Nothing plays, and nothing mends it | `status` names the command, which mends it |
| `publish --library` on a wiped origin | "Unchanged", nothing plays | Sent again |
| The ledger is restored with `--index`, and a box replays 4.0 MB and earns 6.5 | The next period pays 10.5 | 6.5 |
| A backup of an unreconciled ledger is restored | Balance 10.5 MB, payouts 4.0 | 10.5 and 10.5 |

## The rule

**Whatever comes back records what it has not heard. It merges, by content, with each copy that may know more, whenever that turns up. Until
then that copy is kept, and whoever cannot tell says so.** So the order of arrival costs time, and decides nothing.

| Who | Records | Merges | Meanwhile |
|---|---|---|---|
| Control | A `Gap`: the newest version heard, and the settings changed since | A late server's other settings, its purges and its editions | That server refuses control's directory |
| The ledger | A `Doubt`: each lease credited since | The leases that the last close remembers; those were paid | It closes no period |
| A server | That it has heard nobody since its start | Control's directory, or that of a server which has heard control | Unhealthy |
| An origin | With whom its links are level | Newer stamps; a signature that is not accepted counts as missing | Unhealthy |
| A publisher | Nothing: its stamps speak only for its own files | What the origins hold | |

## Options

Only the chosen ones were built.

| For control | Why not |
|---|---|
| Wait for a majority | A change passes while servers are silent, so a minority may be all that knows it. |
| Wait for all, with `recover` as the way out, like a replica | The simplest, and safe. But one dead server blocks the restore, which the manual promised it would not. |
| Resume one version above what was heard, so that a late server outranks control | Needs no record. But a home that shows a later version makes control leap, and the late server is then overwritten. |
| Take the servers' whole catalogue | A restore could no longer put a catalogue back. Only editions that cannot play are replaced. |

| For the ledger | Why not |
|---|---|
| Read `latest.backup` with `--index` too | A host may lack it, and replicas that start unlike refuse each other. |
| Take no receipts until reconciled | Exact, but a small cluster that never closed a period would stop earning after a restore. It now happens only past a million notes, under a second of a full fleet. |
| Subtract amounts | A box's replays and its new receipts add up in one number. |
| Name each line of history, to see if a close came after a backup | Cures the lost credit, but not the replay. The leases answer both. |

Comparing leases had a trap: a box with an old disk asks the restored ledger for its term, and could count up to one below what the close
remembers, so that honest receipts looked like replays. A ledger that takes notes therefore answers 4,096 leaps higher.

Origins have no manifest key, and new signatures for 90M segments (5.8 GB) fit nowhere that outlasts their disks. So signing a restored
backup stays the operator's act, as it should: it vouches for whatever a stolen key signed.

## What is still lost

This was the list at the time. For control, [`recover`](bugs/recover_reuses_home_id.md), [stale servers](bugs/restored_control_undoes_cap.md) and
[epochs](bugs/known_forced_epoch_collides.md) have since been dealt with.

- While only stale servers are up, a restored control serves their state. Nobody in reach knows better.
- An epoch started with `--force` in that time can collide with one that the late server knows.
- `recover` opens no gap. A server that was away is merged only if control has made no later change.
- Without `latest.backup`, a replay cannot be told from a new receipt. The ledger [now refuses](bugs/known_replay_paid_twice.md) to close.
- Restoring a backup, closing a period and then restoring a *newer* backup is [now refused](bugs/known_newer_backup_never_paid.md).

## Details, as of 0.6.0

At 27108cc, `sim --random` on seeds 500,000 to 509,999 broke no promise. **56 of those 10,000 runs recovered late** (target 50): in 50 the top rung was not back 40 s after the last fault,
in 3 service was not, and in 3 receipts were still waiting after 120 s. With 0.4.0's fixes to recovery, 2,004 other seeds broke no promise, and one recovered late.

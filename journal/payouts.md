# Paying each credit exactly once

## Problem

A period is closed by an operator's command, not by the calendar, so that one leader's wrong clock cannot discard a month. Each
account keeps three buckets that roll when it is next credited, and closing is constant work. On real processes that failed three ways:

- Backup, close January, restore, close February: February paid January again, 86 MB on a balance of 43.
- A group added after a close lacked that period. It could not be exported, and closing it again put new credit where nobody looked.
- A third close, even a mistyped one, discarded a period that had never been exported.

## Options

Only the chosen ones were built; the sizes are arithmetic.

| For keeping periods | Why not |
|---|---|
| More buckets | 20 bytes a box for each, and only delays the loss. |
| Refuse to drop a period until it is marked as exported | 0.2.0 recorded no exports, so the first close after an upgrade would fail. |
| A frozen table for each period in the replicas | Travels with every snapshot, and is lost with the disks. |
| `close` saves the period in the cluster folder | Chosen: 32 bytes a box, and it outlasts the ledger's disks. The folder must be writable. |

| For restores | Why not |
|---|---|
| Pay the balance less everything paid so far | Credit given after the backup was paid but is gone from the balance, so new earnings would go unpaid. |
| Take no receipts until the operator has spoken | Boxes stop lending after three hours. |
| Record closes in control | Control can be restored too. |
| Note the open period at the restore, and settle it later | Chosen. |

The first period closed after a backup contains all that the backup held open. So the ledger needs no amounts, only to learn whether
there was such a period: from a saved file, or from the operator. The absence of a file proves nothing, since another folder may have
been used. With 14M boxes the note takes 0.7 GB of heap until then, and settling it holds up the log for 3 s.

## What the first build missed

A restored ledger had also forgotten the leases credited after its backup, so a box that replayed them was paid again. Telling it at
the next close would be too late. Now `close` also saves a backup, from which `restore` takes the memory of leases but not the
balances. Replicas must start from equal bytes, so this is not done with `--index`, where another host may lack the file. There the
operator must restore that newer backup itself.

That still paid a replay twice after `--index`, and lost credit if a backup of an unsettled restore was restored in turn. [Both are cured](recovery.md).

## Viewers and copies

Counting copies in the total and in three buckets grew an account from 104 bytes to 136. With the receipts of runs, that cost 2% of the
receipts per CPU-second: 255,000 and 256,000 against 261,000 and 262,000, at 400,000 a second from 2M boxes on six shared cores.

## Details, as of 0.6.0

Until it is reconciled the ledger closes nothing, and notes each receipt. While it has under half a million notes, it also asks boxes for each total's single leases, in case a forgotten period paid only some. After a million it lets them wait on the boxes. If the restore ran without
`--index` and found `latest.backup`, it drops the notes instead, and can then take no other close's file.

`reconcile` asks for `--accept-loss` when: `latest.backup` or the periods' own files show that the last close followed the restore of an older backup, or it may have, since the backup is from before 0.4.0, or no named period has a file from 0.6.0 or later; or a group lost a close by other means, such as old disks.

## Details, as of 0.7.0

[Groups that are restored apart](ledger-groups.md) have changed some of this since.

Repeating `close` only finishes an interrupted close. Several at once take turns, each waiting up to ten minutes. A name that differs from an earlier one only in case is refused.

Ledger commands refuse a `cluster.toml` that lacks one of the cluster's groups. `close` and `backup` reconcile by themselves if `latest.backup` has a period that the backup lacks, and the folder lacks none that the first group has closed.

A group that is newer than the backup
keeps its data, and starts empty only if all three replicas have none; with `--index`, say so with `--all-lost`. Another cluster's backup is refused.

If a period was closed after the backup, the ledger goes on from `latest.backup`: its balances, its open credit, and its memory of
which receipts were paid. A restore without `--index` takes that file at once; otherwise `reconcile` sends it.

| Option | Needed when | Means |
|---|---|---|
| `--accept-replays` | A period named with `--paid` is not in `latest.backup`. It counts as having paid all that the backup held open, and no period closes until the file is found. | Close anyway. A receipt that it paid and a box sends again is paid twice. |
| `--accept-loss` | The last close followed the restore of an older backup, or the files cannot rule that out, as with those of 0.5.0 or earlier. Or a group has lost a close, as through old disks. | Go on from that close, and give up the credit that only this group held. |
| `--closed-after-backup yes`, or `no` | The backup was taken during an unreconciled restore; or a group has closed no period, and one named with `--paid` has no record of its groups. | Whether any period that it lacks was closed after it was taken. |

# Commands that are in force, and a restore that does not go back on them

## Problem

On 0.2.0, with real processes: control ran once with its calendar a day ahead (`faketime`), and was then restored. `publish`, `purge`,
`revoke` and `apply` all exited 0, the new title gave 404, the purged one played, and `status` said that all servers were healthy. Versions
follow the calendar, so the servers' copy outranked everything that control signed, and commands took "at least my version" for "has my
change". The same run started epoch 1 twice, with two different keys.

The guess behind calendar versions, that time alone puts a restored control ahead, was wrong. And when it was right it did harm: servers
took up the backup's keys, dropping the epoch that homes were in and letting retired ones back.

## What a restored control starts from

| Option | Verdict |
|---|---|
| A generation number in front of the version | Not built. Cures the calendar, and makes the loss of keys certain. |
| `control restore` reads the servers | Not built. On three hosts it could see three things, and replicas founded from different data refuse each other. |
| Take over the servers' whole directory | Not built. Loses least, but a restore could no longer put a catalogue back, which 0.2.0 documents. |
| **The leader reads the servers before it resumes; settings, keys and purges are theirs, the catalogue is the backup's** | Chosen |

Waiting for most servers would hold control up in the very disaster that it is restored for, so one server with a directory is enough, after
3 s for the rest. The price: if that one is stale too, what it missed is lost, as [it later was](recovery.md). A server or home that turns up later with a higher version is
outranked, and a server's keys are merged. That path also covers `recover`.

To tell two directories of one version apart, a digest was considered. Replicas of different releases may sign different bytes for one version,
so it could fail `status` during an upgrade. Catching up skips 2^20 versions instead.

## The exit status

A server that does not answer may be down or only cut off. Failing every command for it would stop publishing whenever one origin is down, so it
is named and the command passes. A server that answers without the change fails the command. A lower cap fails on silence too, since the cap is a
promise, and so do [`revoke` and `purge`](bugs/silent_server_lacks_revocation.md). The check runs after every command that changed anything, in their common base class, so a new command cannot forget it.

## Which ids were enrolled

The next serial alone would pass a real serial with the wrong region. Control now keeps a byte for each home, 14 MB for the whole fleet. The check
is made before the log and not in it, because 0.2.0's logs hold revocations of such ids, and must replay to the same versions.

## Details, as of 0.6.0

Homes' ids go on from the calendar, at 1,024 for each second since 2025. So they never repeat, if control's clock is right and homes enrol more slowly than that on average between two restores.

## Details, as of 0.7.0

Of `set` and `apply`: control replicas, and a ledger group that the command adds, do not count as silent. `revoke --undo` does not need every server. `purge` keeps a note, `purge-*.unfinished`, in the cluster folder until it passes. A moved origin gets its share once most schedulers and ledger replicas know of the move; until then it is unhealthy, and `apply` exits with 1. A ledger group can also be added by `apply` first, and started from the `data/` folders that it makes.

After a restore of control: present data goes to `replica.before-restore-*`, which is inside `replica/` if that is a link or a mount point. `status` tells if a server that returns knew a lower cap. Until all have returned, `purge` and `unpublish` take any name.

| Since the backup | After the restore |
|---|---|
| Keys | Those of the last rotation, less any that were ever retired. Homes in an epoch that is lost, or that a later rotation did not know, must enrol again. |
| A new enrolment token | Stays in force, from `join.json` if need be. If 0.5.0 made it and most servers' disks are lost, nobody enrols until `rotate-keys --enrolment-token`, as `status` says. |
| A table of ISPs | Taken from the schedulers. If all have lost it too, none starts until `isps load` or `isps clear`. |
| Homes that enrolled | Carry on |

A restore skips the ids that titles may have taken since: about 300,000 of the 8M for a backup that is a day old, and 262,144 more unless most servers have kept their directories. Unless most have also kept running, publishers before 0.5.0 are refused from then on.
Should an id still come twice, homes play only the listed edition, and boxes and origins delete the other.

Homes' ids never repeat, if control's clock is right. For that, at most 1,024 homes a second enrol after a restore, on average.
`revoke` cannot tell which of the skipped ids were given out, and accepts them all.

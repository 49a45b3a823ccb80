# A ledger group could be listed and never founded

Also apply_again_skips_files and new_ledger_group_never_starts.

**Found by** model testers of the ledger and of the replicas.

**How it showed.** `apply` stopped after control had stored a new group, or the group's replicas were started first. The group then waited for data for good, half of all new homes were put in it,
and every ledger command failed. A second `apply` said that nothing had changed, and left `join.json` as it was.

**Cause.** The folders and `join.json` were written after the commit, and only by the run that made it. A waiting replica's empty layout passed for a founded folder.

**Fix.** `apply` founds the folders first, judges them by their snapshot, and brings `join.json` up to date on every run. A replica of a later group that has no data waits for a directory with its group.
If control lacked the group after this process started, the group cannot have run, and the replica founds itself. That works on separate hosts too.

**Traps.** Neither founds a group that control already lists, where a blank replica would pass for a sound one. The replica waits for its group to be listed, and not for itself: one that is being moved
must answer the other two before `apply`.

**Cost.** An emptied replica of a later group needs a directory, from any server, before it refills. A group that an earlier release stranded still needs `ledger restore`.

**Tests.** The first three of `ReshapeTest`, seen to fail first.

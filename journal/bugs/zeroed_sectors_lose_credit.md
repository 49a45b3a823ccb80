# Zeroed sectors passed for a torn write

Found by a model tester who tried the known limits on real processes.

**How it showed.** One ledger replica was down while credit was acknowledged. The other two each lost a sector early in the open log. All three
started healthy, and 1,200,825 credited bytes were gone. Control runs the same code.

**Cause.** `LogRepair` judged a bad entry by its looks, and a power cut can leave the same zeros. An open segment that was cut short, or
gone altogether, passed too.

**Fix.** `LogMark` keeps the last acknowledged index in `replica/acknowledged`. A follower syncs it before it answers an append, and the leader
before it answers a command: the group stops only if *both* know of their loss. It is lowered before a truncation. A log that ends before it is
damaged, and anything after it is torn. `isTorn` and its five helpers are gone.

| Not taken | Why |
|---|---|
| Damage, if a sound entry follows the hole | [A power cut leaves that too](power_cut_counts_as_two_bad_disks.md), and zeros at the end would still pass. |
| Writing the mark with the next flush | The last batch, which may be hours old, would have none. |

**Cost.** A second sync on each replica for each batch, so a commit waits for four in a row where it was two. A folder from 0.5.0 has no mark
until its first start. At that start a torn tail counts as damage, so two of them need `recover`.

**Tests.** `LostDiskTest.twoLogsWhoseLastAcknowledgedEntryIsZeroedWaitForTheOperator`; `LogRepairTest.zerosInAnAcknowledgedEntryAreALoss` and the four after it.

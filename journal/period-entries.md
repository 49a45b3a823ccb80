# Where holds, releases and adjustments live

**Problem.** They were files under `payouts/`. A second operator's copy of the cluster folder exported the same period without them, and said nothing. `PayoutReviewTest` showed a held box paid all of its 30 MB.

Only the chosen option was built; the rest were ruled out on paper.

| Where | |
|---|---|
| In control's log | Control's state is one JSON image, and a restore of control, which has nothing to do with pay, would change a payout. |
| In each box's own ledger group | An entry that names boxes of two groups could commit in half, and two groups could order a hold and a release differently. |
| **In the first ledger group** | One log entry commits it whole. That group already decides a period's name and bounds, and the entries are in every snapshot and backup. |

**Two operators.** The log orders them. The first to use a name has it: the same rows again change nothing, and other rows are refused.

**A restore** loses what came after its backup, and entries are made just after the close whose backup is the likeliest to be restored. The log alone would thus have been worse than the files were.
So every folder keeps a copy of each entry that it makes or exports, and gives back what the ledger lacks: for all periods in `reconcile`, and for one before each export or entry.
The ledger stamps an entry with its leader's time, or just after the period's last, and a copy keeps its stamp. Folders can therefore give back in any order, and a hold that was repeated meanwhile does not overtake its release.
A name that was used for something else meanwhile is ambiguous, so the folder with the lost copy refuses, and names the file.

**What it costs.** `export --period` now needs the first group. Falling back on the copies by itself would be the old bug again, so that takes `--offline`.
An unreconciled ledger that has any entry refuses to export. One that has none only warns, since a cluster that never makes entries could always export then.

**What is left.** An entry is lost if all three replicas, every later backup and every folder that saw it are lost. Until a folder has given its copies back, others export without them, with a warning up to the next close.

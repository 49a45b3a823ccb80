# `check` passed a record that had lost whole rows (K50)

**Found by** a model tester of the suspects on record, from the code.

**How it showed.** An egress file lost its last 453 of 15,086 rows, and a breach of the cap with them. `check` exited with 0. Nor did it miss a whole file or a whole host, unless other rows referred to them.

**Cause.** Only a missing line end showed a cut. Nothing said how much there should be.

**Fix.** Once all its writers have ended, each host lists its files and their lines in `contents-*.json`, with its own number and the count of hosts. `run-*.json` says that such a list is due, so losing it shows too.
Older records do not say so, and are read as before.

**Considered.** A count from each writer would leave out a drill's origins, which are killed and write the egress. Lengths in bytes would be thrown off by other line ends.

**Cost.** The record is read once more when it is closed, and once more by `check`. A scheduler's host that never comes back now leaves the cap unproven, since its directory counts.

**Left.** The list is made at the end. If a power cut took whole rows of the directory's egress from a scheduler's host that then rejoined, that does not show.

**Test.** `CutRecordTest`.

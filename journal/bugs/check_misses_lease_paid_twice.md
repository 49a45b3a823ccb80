# `check` could not see a lease that was paid twice

Found by a model that read the tests and checks.

**How it showed.** By reading. Since [totals](../totals.md), `check` knew a receipt only by its last lease. Two totals that overlapped added up and
passed, and so did one for more than was proved. Only a total's last lease had to have been held. A total that a box dropped before sending left no row.

**Fix.** A record has `proofs-*.csv`: what each holder proved, and each total that a box held, kept or had acknowledged. `GrantRule` judges them lease by
lease, in files and in the simulator. Every proved lease must have been held. It is a new kind of row, so `receipts-*.csv` and its outside readers are unchanged.

**Left.** An acknowledgement does not say whether it is a repeat. So the single proofs that follow an [overlap](../several-starts.md) would be reported as paid
twice. No drill or simulation has two boxes on one disk.

**Tests.** Five planted faults in `CheckerTest.brokenRecords`, from "two totals overlap" on.

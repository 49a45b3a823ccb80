# `sim` deleted files that no run wrote

**Found by** a model tester of the operator's tools.

**How it showed.** `sim --out DIR` deleted every CSV or JSON file with a hyphen in its name from `DIR/record`, payout files among them.

**Cause.** `CsvRecorder.clear` went by `*-*.{csv,json}`. `drill` calls it too.

**Fix.** It deletes only files that are named and begin like a record's, beside a run's description. Names and headers alone would not do: a payout saved as `ledger-2027-01.csv` has both. Such a file would also be read as evidence, so the command refuses before it deletes anything.

**Test.** `SimCommandTest.filesThatNoRunWroteAreNeverDeleted`.

**Cost.** None.

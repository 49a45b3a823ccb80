# known_blank_ledger_pays_twice (N126)

**Found by** a model tester of the operator's tools, from the list of what could not be fixed.

**How it showed.** Control was down during the ledger's first credit. Three folders as `init` made them then founded a new group, which owed a closed period's 3,200,401 bytes again.

**Cause.** Only control's leader noted that a group had run.

**Fix.** The ledger's leader [tells other servers itself](../ledger-sightings.md), and blank replicas ask them. They then wait for a restore; `payouts/latest.backup` brings back all that was paid.
The file `founded` now counts once.

**Cost.** A group without a leader starts only once one of those servers has answered.

**Test.** `BlankLedgerTest.soTheyDoIfControlCouldNoteNothingUntilTheOperatorFoundsThemAnewAndThatWordCountsOnce`.

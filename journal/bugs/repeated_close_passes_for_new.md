# repeated_close_passes_for_new

**Found by** a model that tried the release as a new operator.

**How it showed.** `ledger close` with an old name printed the words of a real close, 16 minutes and 287 MB later. With another `--ceiling-mbps` it did the same, and dropped the ceiling.

**Cause.** `Payouts.close` returned nothing, so the command could not tell a repeat.

**Fix.** A repeat says when the period was closed, and that later credit needs a new name. It exits with 0, unless it states a ceiling or length that the period does not have.
Only the ceiling's bytes are stored, so the stated rate is tried against the ends of earlier periods. Storing the rate would have changed three formats, and told nothing of periods that are already closed.

**Cost.** If the period's start was itself a guess after a restore, a repeat that states the same rate is refused too. It has still finished the close.

**Tests.** `LedgerRestoreTest.aRepeatedCloseSaysSoAndRefusesAnotherCeiling` and `GroupsApartTest.aRepeatKnowsItsCeilingAfterARestoreToo`. `CeilingTest` expected status 0 from a repeat with another ceiling; it now expects the refusal, and still the same payout.

# Credit can take two and a half minutes, where two are promised (K140, b1)

**Found by** a model that listed the promises of 0.5.0: its README said three minutes, the demo's page two, and the changelog two and a half. 0.4.0 promised two on both pages, and the stronger promise stands.

**Cause,** from the timers. Since [one receipt stands for a grant](../totals.md), each lease replaces the grant's total and starts its wait again.

| Step | Takes | Where |
|---|---|---|
| The grant is in use | Up to 100 s, and 4.2 s for its last lease | `Sizes.GRANT_LIFE_US` |
| The total rests | At least 25 s. It is ripe after 15 s, so a batch that left just before that puts it off to 40 s. | `Outbox.LEAST_HOLD_US`, `UnansweredReceipts.cut` |
| The box looks again | Up to 5 s | `Errand` |

So the first upload under a grant that is used to its end, as by a live viewer or a relay, is credited after 125 to 150 s. One that is used for less than about 70 s keeps the promise. Nothing is lost.

**Test.** `TotalsTest.theFirstUploadOfAGrantThatIsUsedToItsEndIsCreditedWithinTwoMinutes` is expected to fail.

**Not tried.** Letting a total go once its grant's first lease is about 80 s old. The grant's remaining leases would then each make a receipt, which is more load on the ledger.

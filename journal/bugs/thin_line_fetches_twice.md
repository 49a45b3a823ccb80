# A home on a thin line asked two origins for one segment

**Found by** a model tester of the servers' fixes. The fix for [small shares](home_keeps_to_one_origin.md) caused it.

**How it showed.** With three idle origins and segments of 1 MB, a home on a line of 1.6 Mbps was refused 9 and 10 of 12. Before that fix it was refused one.

**Cause.** A home asked a second origin for what the first would not send in time. With one transfer open, it cannot tell a slow origin from its own line.

**A try that failed.** Asking only until the line is known. Two slow origins look like a known line too, and the test of small shares failed.
The stage does not show the refusals, only the further bids: 22 for 16. The guess is that a real connection goes on filling the line after it is dropped.

**Another.** Asking for nothing twice, but still turning from a slow origin for the next range. On real processes that took the refusals from 26 of 32 to 7, twice, for a mark of 6.
Without any turn for slowness the case held, as it did before the fix.

**Fix.** The whole fix is undone, since thin lines are far more usual than shares that fit one home. Turning only on a refusal passed none of its cases.

**Cost.** Six of the seven cases of small shares failed again, until [shards told homes the shares](home_keeps_to_one_origin.md).

**Test.** `SmallSharesTest.aSegmentThatJustFitsTheLineIsNotAskedForTwice`.

# A title that existed got 404 from schedulers that were cut off

**Found by** a model tester of earlier suspicions.

**How it showed.** Four of four requests got "no such title", 30 s into a cut.

**Cause.** An answer that was marked as possibly old only delayed the denial.

**Fix.** Such an answer can supply a title, but denies none.

**Test.** `HomeSourcesTest.aHomeTakesAnOldAnswerWhileControlIsDown`, which had demanded the denial.

**Cost.** Once control has been down for 20 s, a misspelt name gets 503.

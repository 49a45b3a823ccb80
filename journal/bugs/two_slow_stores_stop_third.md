# Two slow stores stopped a title whose own store was well

**Found by** a model tester of the known suspicions.

**How it showed.** Six of seven requests for the third title got 503.

**Cause.** Each store could take 96 of an origin's 128 searches, so two took them all.

**Fix.** `ReadShares` lets a store hold three times what is still free. One alone still gets 96, two leave at least 8, and the largest holder gives way as its reads end.

**Test.** `ReadSharesTest` pins the rule. It is of a new class, so only the case on real processes was seen to fail.

**Still open.** Five stores that turn slow one after another, each within the others' time limit, can take every search until the first reads end.

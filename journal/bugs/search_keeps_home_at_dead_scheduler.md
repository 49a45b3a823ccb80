# With control silent, a home kept to a dead scheduler

K117, seen once by a model tester of the core: look-ups got 503 for 6.6 s, though another scheduler was up.

**Cause.** While a search for a fresher answer waited on control, polls went only to the server that had answered last.

**Fix.** If that one fails, they go on to the other schedulers.

**Test.** `HomeSourcesTest.aSchedulerThatDiesWhileControlKeepsTheHomeWaitingIsLeftAtOnce`. Its first form passed without the fix, since a look-up in the search's first half second gets a second opinion.

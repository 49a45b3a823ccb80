# A starting server answered 200 before it had any check

**Found by** a model tester of keys and revocation.

**How it showed.** An empty ledger replica whose peers were down answered `/health` with 200 once, in 5 of 8 starts.

**Cause.** `AdminServer` served `/health` from its constructor, and each role added its own check for "still starting" some lines later. No checks meant no problems.

**Fix.** `AdminServer` is unwell until `ready()`. The schedulers', origins' and ledger's own start checks are gone, and boxes call `ready()` too.

**Test.** `ListenerTest.aProcessIsUnwellUntilItSaysThatItIsReady`. Tests that stand in for a server now call `ready()`.

**Cost.** The words of the problem changed, to `start: not finished`.

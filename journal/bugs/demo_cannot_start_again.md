# The demo waited for an origin that could never be healthy

**Found by** a model tester of the operator's tools.

**How it showed.** Once an in-place title's source had gone, about half of the demo's starts hung for four minutes and failed, without naming the cause.

**Cause.** It waited for every `/health` to pass, and an origin's covers its titles. A lost segment did the same.

**Fix.** It waits until each server has started, has a directory and is in its group, and prints any other problem.

**Test.** `DemoTest.itStartsAgainAfterTheOriginHasLostATitleAndSaysSo`. It was not run without the fix, where it would wait out the four minutes.

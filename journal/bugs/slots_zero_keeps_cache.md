# With `--slots 0`, a cache never shrank

**Found by** a model tester of players and boxes.

**How it showed.** After a power cut, a box that was started with no slots and a limit of 1 MB kept 12 MB.

**Cause.** A box without slots opened its cache only if it had a file of receipts, which is first written at a receipt or a clean stop.

**Fix.** It also opens it if the cache's folder exists.

**Test.** `RolesTest.aCacheShrinksThoughTheBoxHasNoSlotsAndHasNeverLent`, seen to fail first.

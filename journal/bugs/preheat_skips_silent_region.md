# `--preheat` passed though a region had no copy

**Found by** a model tester of the clients.

**How it showed.** A region's only scheduler was down. The command exited with 0, and that region's boxes held nothing.

**Cause.** A region that did not answer was taken for one without boxes.

**Fix.** A region is left out only if every shard says that it has none. One that was silent or had boxes during the wait has to say so for 30 s, since a restarted scheduler has none at first.

**Test.** `PreheatTest.aSilentRegionIsNot`, seen to fail first. The 30 s have no test.

**Still open.** A scheduler that restarted just before the command began looks like one without boxes.

# `--preheat` succeeded with segments on no box

**Found by** a model tester of titles and publishing.

**How it showed.** With four schedulers and two boxes it exited 0, and 64 of 512 segments were on no box.

**Cause.** Shards without boxes were left out, and so was any shelf that only such shards keep. So were schedulers that were silent, or newer than `cluster.toml`.

**Fix.** `Preheat` works out from the directory which shards keep each shelf, and waits until one of them has boxes, in each region that has any.
If none comes it fails at its timeout, and says why.

**Test.** `PreheatTest`.

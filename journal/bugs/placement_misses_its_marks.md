# A shard stalled once its scheduler had heard 98,304 viewers (N91)

**Found by** the placement benchmark, at 80,000 requests a second.

**How it showed.** A p99.9 of 190 to 280 ms in two runs of three, or asks without boxes.

**Cause.** The map of viewers' diaries rehashed on the shard's thread, for 68 ms. The shard then shed asks and their repeats. [The trace](../stalls-of-shards.md) has the rest.

**Fix.** Shards leave samples in a tray, which another thread files. The table of reports' numbers grows in parts.

**Cost.** Samples beyond 16,384 in the tray are dropped.

**Test.** `ViewingDeskTest.theThreadThatHearsASampleFilesNone`.

**Still open.** With the stall gone, no run at 80,000 a second has held: the shard is about three quarters busy, and sheds in bursts. All those runs were on busy machines.

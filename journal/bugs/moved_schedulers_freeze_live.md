# A live pool asked its schedulers' old addresses for ever

**Found by** a model tester of the core.

**How it showed.** After both of a region's schedulers had been moved, a home that was watching a channel got `NO_SCHEDULER` until it left the channel, although it had the new directory.

**Cause.** `Search` listed the shards once, and a live pool lasts for as long as its player asks.

**Fix.** It lists them again whenever the regions in the directory differ. Relays' pools use the same class.

**Test.** `OldDirectoryTest.aChannelPlaysOnAfterItsSchedulerHasMoved`.

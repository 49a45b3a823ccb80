# A beat was overwritten while it was being built

**Found by** a model tester of the core, from reading, after each shard had counted one malformed datagram in a run with purges.

**Cause.** Filling in a beat counts the shelves. If that was the first to notice a purge, the box sent a `Stock` from the same buffer, and the shard could not read the beat that followed.

**Fix.** The box follows the catalogue before it begins a beat. One that changes in the microseconds between the two still costs that beat.

**Test.** `CachesTest.aBeatThatIsTheFirstToNoticeAPurgeIsNotSpoiltByTheNewsOfIt`.

# A shard that heard no origin ordered live roots without limit (N67)

**Found by** reading the code, and kept as a test that was expected to fail.

**Cause.** A silent origin's share counts as 0, and a cap of 0 stood for "not known yet". The roots themselves may still reach the origin.

**Fix.** The shard goes by the cap that it last heard. Only one that has never heard an origin has no limit, and it knows no channel's edge, so it enlists only to mend trees that it has inherited.

**Cost.** A cap that is raised meanwhile is not used for more roots.

**Test.** `MeritTest.aShardThatHearsNoOriginKeepsRootsWithinAShortCap`.

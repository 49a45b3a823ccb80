# The last check of a package could be dropped

**Found by** a model developer, from reading. It was not shown on real processes.

**How it would show.** A package that changed while it was read is published, if its title already has an edition with the same sizes.

**Cause.** `SteadyReading` made its check once, in the reader of the last new segment. `publish` first compares the package with the title's edition, and at the first difference interrupts the other readers and drops their failures. The upload that followed met no new segment.

**Fix.** Once all have been read, every reader makes the check until it has passed without an interruption.

**Tests.** `SteadyReadingTest`, whose first two were seen to fail first.

**Cost.** None.

# A live source that took 4 s to answer stopped its channel

**Found by** a model tester of sources.

**How it showed.** Its segments lasted 10 s, so players kept up with it, but the publisher took none.

**Cause.** Every live request had 3 s.

**Fix.** A request has as long as a listed segment lasts, from 3 to 20 s, and 10 s until one is listed.

**Test.** `PackageFilesTest.aLiveSourceHasASegmentsTimeForItsAnswer`, seen to fail first.

**Cost.** With long segments, a request that hangs holds its rung up for longer.

# Restarting a fetched ladder's publisher gave every player 404

**Found by** a model tester of live sources.

**How it showed.** The source had a session in its playlists' paths, or the manifest key had been replaced. The same command then began a new programme.

**Cause.** `LiveSource.canFollow` compared paths that are digests of URLs under that key.

**Fix.** It first matches the rungs with `Variants`, as the adoption does.

**Test.** `SuccessionTest.aRestartedPublisherKnowsAFetchedLadderInAnotherSession`.

**Cost.** Another source whose rungs are described alike now carries the programme on, after a discontinuity.

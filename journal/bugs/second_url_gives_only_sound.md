# The second URL dropped the video if only the sound could be mixed

**Found by** a model tester of the gateway.

**How it showed.** Three players showed no picture.

**Cause.** Once any ladder had an automatic stream, every published variant was dropped.

**Fix.** A stream stands where its ladder stood, and replaces only that ladder's variants with the same kinds of codec.

**Test.** `AutoStreamTest.aLadderThatCannotBeMixedStaysInItsPlaceBesideOneThatCan`.

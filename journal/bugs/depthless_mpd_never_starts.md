# A live MPD with a depth of 0 never started

**Found by** a model tester of sources.

**How it showed.** The publisher asked for no segment, and said only that it was waiting.

**Cause.** It took only segments that had ended, and dropped those that had ended more than the depth ago.

**Fix.** It looks back by four segments at least, which also covers a late encoder.

**Test.** `MpdTimeTest.aSegmentIsThereThoughTheDepthIsZero`, seen to fail first.

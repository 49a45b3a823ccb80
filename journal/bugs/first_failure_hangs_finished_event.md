# One failed request kept a finished event off the air for good

**Found by** a model tester of the fixes to live publishing, in the logs of two remakes.

**How it showed.** The first request for a segment of a finished playlist failed. The publisher never asked again, and a remake gave up though its source was long back.

**Cause.** A finished playlist waits while others run, since it may be the last event's. Whether all had finished was judged only by those that had a segment, and none had.

**Fix.** None waits if all have finished.

**Test.** `RerunTest.aFinishedEventGoesOnAirThoughNoSegmentCouldBeReadAtFirst`, seen to fail first.

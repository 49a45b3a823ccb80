# After GStreamer restarted, the last run's segments were aired in place of new ones

**Found by** a model tester of encoders.

**How it showed.** Two of about 90 new segments had the old run's bytes, with no discontinuity.

**Cause.** `hlssink2` lists a name 5 to 12 ms before it renames the new file over the old.

**Fix.** The newest listed file waits a quarter of its duration, if it is a segment older than its playlist and either older than the segment before it or the first after a restart. Over HTTP that holds only after a restart, since each look is a download.
Comparing its bytes with those that the name had was not built: the old file may lie there for hours after the publisher has forgotten it.

**Test.** `LiveChangesTest.aNameThatIsListedBeforeItsFileIsReplacedDoesNotGiveTheLastRunsBytes`.

**Cost.** A slate or ad that was encoded beforehand is published that much later. An encoder that hangs for longer between the two steps cannot be told from one.

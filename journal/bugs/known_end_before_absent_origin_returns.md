# A publisher waited for an origin, and then did not ask it for its moments

**Found by** a model's reading, as N3, and shown by a model tester of events and origins.

**How it showed.** Only an absent origin had five segments from before a leap. It returned 3 s after the end, while the publisher was waiting for second copies. The recording lacked the five, and the exit status was 0.

**Cause.** Whether to stay for those moments was decided once, at the end.

**Fix.** It is asked again just before the exit. If the origin is still away, the publisher says to run it again later. Staying for good was rejected: after the loss of a site, no supervised publisher would be free for the next event.

**Cost.** None.

**Tests.** `KeptRecordingTest.anOriginThatReturnsAfterTheEndIsAskedBeforeThePublisherExits`.

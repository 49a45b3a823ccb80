# A remake gave up on a slow, sound source

**Found by** a model tester of live channels, once, at 1.8 s a segment.

**How it showed.** "The encoder has not finished, or cannot be read", and the recording stayed without its start.

**Cause.** The first 32 MiB of each rung had to come within a minute.

**Fix.** The minute counts from the last segment that a finished encoder gave.

**Test.** `SlowRerunTest.itOutwaitsASourceThatIsSlowButSound`, seen to fail first. The one after it guards the end of that patience.

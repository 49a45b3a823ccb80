# A date in `Retry-After` was ignored

**Found by** a model tester of homes.

**How it showed.** A source answered 429 for 15 s, and said with a date when to return. `publish` gave up after 8 s.

**Cause.** Only digits were read.

**Fix.** `Answer.retryAfter` reads a date too, and counts it from the answer's own `Date`, so the clocks need not agree.

**Test.** `AnswerTest.aSourceSaysWhenToReturnInSecondsOrByItsOwnClock`, seen to fail first.

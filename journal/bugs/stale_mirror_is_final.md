# An origin asked no second mirror when the first had other bytes

**Found by** a model tester of titles and origins, from reading.

**How it showed.** An in-place title with two `BaseURL`s was refused for good, since the first mirror had stale files of the same size.

**Cause.** The hash was checked after a mirror had been chosen.

**Fix.** It is checked for each mirror, and one that fails is asked last from then on. A renewed URL is still read from the first mirror that answers.

**Test.** `OriginsTest.aMirrorWithOtherBytesIsPassedOver`, seen to fail first.

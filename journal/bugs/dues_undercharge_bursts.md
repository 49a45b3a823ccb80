# A burst of enrolments or receipts was charged only in part

**Found by** a model tester of the cap, by reading. It was shown in a test, and not on the wire.

**Cause.** An origin made up for a charge within half a second, out of half of its share. So it forgot whatever passed a quarter of a second's share, though the promise is half.

**Fix.** What does not fit is carried into the next half second. It goes no further, or a flood would halve the cap long after its end.

**Test.** `DuesBurstTest`, seen to fail with the carry taken out.

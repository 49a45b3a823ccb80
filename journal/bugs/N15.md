# A spare whose window began at the next number passed for the first encoder

**Found by** a model, by reading.

**How it showed.** Another encoder's pictures followed with no discontinuity, and could save a leap that was needed.

**Cause.** With nothing to compare, the publisher assumed the best.

**Fix.** It is a new run, unless another rung shows that the encoder is the same.

**Cost.** After an outage of exactly one window, the same encoder gets a discontinuity.

**Test.** `OneSeamTest.aSpareWhoseWindowBeginsAtTheNextNumberIsNotTakenForTheFirst`.

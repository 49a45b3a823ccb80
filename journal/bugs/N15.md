# A window that began at the next number passed for the same run after a takeover

**Found by** a model, by reading.

**How it showed.** A successor had found players' last segment, and had taken nothing yet. Its encoder restarted at the next number, and the new pictures followed with no discontinuity.
The lead said that any spare with such a window would do. A test of that passed on 0.7.0: the next number was only set once a listing had matched.

**Cause.** With nothing to compare, the publisher assumed the best.

**Fix.** It is a new run, unless another rung shows that the encoder is the same.

**Cost.** After an outage of exactly one window, the same encoder gets a discontinuity.

**Test.** `OneSeamTest.aSuccessorTakesAWindowThatBeginsAtTheNextNumberForAnotherRun`.

# A token in segments' names made each successor add a discontinuity

**Found by** a model tester of encoders, as a lead.

**Cause.** `LivePast` knew the last published segment only under the same file name.

**Fix.** For a fetched one, the same number and bytes are enough.

**Test.** `SuccessionTest.aSuccessorKnowsSegmentsWhoseNamesHaveAFreshToken`.

# A box forgot what it had sent of a grant

**Found by** a model tester of credit, from reading. K17.

**How it showed.** In tests. A box that ended a grant late, as after a pause, made a second total while the first was unanswered, and the answer threw `IndexOutOfBoundsException` on the box's thread.
And a proof that came after a later lease's receipt had gone was dropped, though the ledger would have credited it.

**Cause.** `OpenRuns` kept only the last lease sent, and only while the run was open, which is a matter of time.

**Fix.** It keeps a bit for each lease sent, for just the grants that the ledger is sure to remember. A proof is dropped only if its bit is set or its grant lies before those.

**Cost.** 8 bytes on the box for each such grant, usually 27.

**Tests.** `TotalsTest.aBoxThatEndsAGrantLateStillKnowsThatItsTotalHasGone` and `RunCreditTest.aProofLongAfterItsRunEndedIsCreditedAndARepeatIsNotSent`, both seen to fail first.
The second replaces a test that pinned the dropping. In `aRunThatIsHeardOfTooLate...`, the proof that must be dropped is now of a forgotten grant.

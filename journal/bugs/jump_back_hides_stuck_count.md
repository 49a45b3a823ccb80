# A calendar that jumped back hid a stuck write of the month's count

Part of K92, from a model tester's reading.

**How it showed.** In a test, the box kept its slots on offer though it could send nothing. The limit held.

**Cause.** The write seemed to have begun in the future.

**Fix.** Its time counts again from the jump.

**Test.** `AllowanceTest.aCalendarThatJumpsBackDoesNotHideAWriteThatHangs`.

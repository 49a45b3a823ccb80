# A home that started with a calendar past 2109 was never answered

**Found by** a model tester of the core.

**How it showed.** Every request got `NO_SCHEDULER` until a restart, even after the calendar was put right.

**Cause.** Asks are numbered from the calendar. A shard takes a number that is too large, or not positive, for a replay, and does not reply.

**Fix.** The first number comes from a calendar between 1970 and 2100, as a term's id does.

**Test.** `CutOffServersTest.aHomeThatStartsWithAFarCalendarIsAnswered`.

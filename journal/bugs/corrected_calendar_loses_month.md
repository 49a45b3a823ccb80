# A calendar that was set right cost a box the next month

**Found by** a model tester of the fixes to the home. The fix for [wrong_calendar_resets_limit](wrong_calendar_resets_limit.md) brought it in.

**How it showed.** A calendar ran five months ahead for one start. The box used its allowance in the real month, and began the next one full.

**Cause.** `Usage` took the correction for a jump back into a wrong month, and carried the count over the next turn.

**Fix.** A return to a month that the box has seen, from 2025 on, is a correction. That month now stays in the stored list while it is the present one, so a restart knows it, and the format is unchanged.

**Test.** `AllowanceTest.aCalendarThatRanAheadAndIsSetRightCostsNoMonth`.

**Cost.** A wrong jump back to a month that the box has seen gives a new allowance at its end, if the box never saw the month after. A box that first saw the real month after a later one still lost a month.

**The rest.** Both went when [the servers' calendar](wrong_calendar_resets_limit.md) came to confirm a month: see `AllowanceTest.aBoxThatFirstStartsWithItsCalendarAheadLosesNoMonth`.
The case reached the next month by setting the box's calendar alone, which now rightly changes nothing. Its adapted copy moves the schedulers' calendars too.

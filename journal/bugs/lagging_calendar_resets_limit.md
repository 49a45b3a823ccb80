# A calendar that lagged at a month's turn gave a second allowance

**Found by** a model tester of the last fixes to the home. [The fix that brought in the servers' calendar](wrong_calendar_resets_limit.md) caused it, and its first correction left it.

**How it showed.** The schedulers' calendar was a week behind while a month turned, and was then set right. A box whose own calendar was right uploaded 5.8 MB in that month, under a limit of 3.
So did a box whose own calendar lagged, beside schedulers that were right.

**Cause.** Each earlier fix chose one of the two months to believe. With the wrong choice, the real month's bytes were booked to the last one, and the real month later began from 0.

**Fix.** The box no longer chooses. A month counts from when either calendar first showed it, and the box keeps to the counts of both months that they show now.
If one calendar is right, the real month is one of the two and its count is whole. Months that a calendar showed too early are forgotten once both agree on an earlier one. The format is unchanged.

**Tests.** `AllowanceTest.aCalendarThatLagsWhileAMonthTurnsGivesOneAllowance`, for either calendar, and the seeded `whileEitherCalendarIsRightNoMonthExceedsTheLimit` were seen to fail first.
The tests of every earlier calendar bug pass unchanged. A copy of the case, with 100 s before the month turns in place of 30, held for either calendar and as a control.

**Cost.** What is sent while the calendars differ counts in both months. A calendar that stays N whole months wrong, for N up to a year or two, leaves a limited box one allowance in N + 1 months.
Nothing helps if both calendars are wrong.

## Details, as of 0.6.0

The box reckons the month from its calendar at its start, and follows a later jump only if
a scheduler's agrees. A month counts from when either calendar first showed it, and while they differ the box keeps to both months' counts.
So the limit holds if either is right, and a wrong one makes the box lend less. A calendar that has jumped back, or over a year ahead,
carries the count on; the next real month starts from 0. After a jump back to before 2025, or by up to a year to a month that the box has not seen,
a wrong month must first pass whole.

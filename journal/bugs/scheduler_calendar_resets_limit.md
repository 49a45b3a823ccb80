# A scheduler's wrong calendar gave every box a second allowance

**Found by** a model tester of recent fixes. The second fix for [wrong_calendar_resets_limit](wrong_calendar_resets_limit.md) brought it in.

**How it showed.** The schedulers restarted 40 days behind and were set right, and a box that had used its allowance uploaded again.

**Cause.** One server's word was taken as sure, and erased every later month, the real one included.

**Fix.** A month is sure only when the box's calendar and the server's agree. A server alone can lead the box only to a month that it has seen, which counts all that was sent since.

**Test.** `AllowanceTest.neitherDoesOneWhoseServerHasAWrongCalendar`, seen to fail first. The test beside it had a box follow the server into new months against its own calendar, which is this fault. It now sets the calendar right first.

**Cost.** While a scheduler names an earlier month, a limited box may lend less. A box whose calendar stays wrong turns its months by that calendar.

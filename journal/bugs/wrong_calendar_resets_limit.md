# A calendar that jumped back gave a fresh monthly allowance

**Found by** a model tester of players and boxes.

**How it showed.** A box whose calendar went back to the last minute of a month uploaded its allowance again a minute later.

**Cause.** `Usage` began from 0 after any month that it had seen, however briefly.

**Fix.** The first turn of the month after a jump back carries the count on. Never starting anew while behind the latest month seen would stop a box for years after one glimpse of 2037, so a jump back by over a year to a plausible date counts as a correction. The order of months was stored already.

**Test.** `AllowanceTest.aCalendarThatJumpedBackGivesANewCountOnlyAfterAWholeMonth`.

**Cost of that.** Correcting a calendar that was up to a year ahead may cost a month's uploads. Still undecidable without another clock: a jump ahead by under a year, and a jump back by over a year to 2025 or later. Each can give one allowance too many.

**The rest.** There are two other clocks. A running box now reckons from its calendar at the start by the machine's timer, and each answer to a poll for the directory
carries the server's calendar, which confirms the box's or leads it back to a month that it has seen. At first it overruled the box's, which [was worse](scheduler_calendar_resets_limit.md). The timer alone would miss a wrong date at a start, and would keep a date that NTP mends a moment later.
Turning the month only when both calendars agree would stop a box with a dead clock for good.

`AllowanceTest.aCalendarThatJumpsMonthsAhead...` and `aCalendarThatJumpsOverAYearBack...` had been expected to fail. `aBoxThatStartsWithAWrongCalendar...` and
`HomeDirectoryTest.aHomeKnowsTheServersCalendarIfOneHasToldIt` are new.

**Cost.** An optional field in the poll's answer. With servers of an earlier release, a date that is mended while the box runs counts from its next start.

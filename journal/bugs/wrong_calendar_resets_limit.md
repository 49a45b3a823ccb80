# A calendar that jumped back gave a fresh monthly allowance

**Found by** a model tester of players and boxes.

**How it showed.** A box whose calendar went back to the last minute of a month uploaded its allowance again a minute later.

**Cause.** `Usage` began from 0 after any month that it had seen, however briefly.

**Fix.** The first turn of the month after a jump back carries the count on. Never starting anew while behind the latest month seen would stop a box for years after one glimpse of 2037, so a jump back by over a year to a plausible date counts as a correction. The order of months was stored already.

**Test.** `AllowanceTest.aCalendarThatJumpedBackGivesANewCountOnlyAfterAWholeMonth`.

**Cost.** Correcting a calendar that was up to a year ahead may cost a month's uploads. Still undecidable without another clock: a jump ahead by under a year, and a jump back by over a year to 2025 or later. Each can give one allowance too many.

`AllowanceTest.aCalendarThatJumpsMonthsAhead...` and `aCalendarThatJumpsOverAYearBack...` show both in a running box, and are expected to fail.

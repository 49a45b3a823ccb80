# A calendar that was once ahead dropped a retired key

**Found by** a model tester of the operator's tools and keys.

**How it showed.** Control was led for one change with its calendar 45 days ahead. With every clock right again, the next retirement dropped a key that was minutes old, and a box's receipts were never credited.

**Cause.** Retired keys aged by the directory's version, which follows the calendar up and never down.

**Fix.** The leader writes its own calendar and the operator's into the entry. A key is dated by the later and aged by the earlier, so a retirement under one wrong calendar drops nothing either.

**Cost.** Format 4 of the log. A key that is retired under a calendar which is ahead is kept so much longer.

**Not chosen.** Ticks in the log, as the ledger has, would cost an entry a minute for a decision that is made a few times a year. Dropping keys only for room would keep a leaked one for years.

**Test.** `RestoreCalendarTest.aRetiredKeyDoesNotAgeByTheDirectorysVersion`, and `RetirementTest.oneWrongCalendarDropsNoKey`.

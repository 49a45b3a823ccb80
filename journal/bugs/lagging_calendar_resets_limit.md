# A scheduler's calendar that lags at a month's turn gives a second allowance

**Open.**

**Found by** a model tester of the last fixes to the home. [The fix that brought in the servers' calendar](wrong_calendar_resets_limit.md) caused it, and its first correction left it.

**How it shows.** The schedulers' calendar is a week behind while a month turns, and is then set right. A box whose own calendar is right uploaded 5.8 MB in that month, under a limit of 3.

**Cause.** `Allowance.followCalendar` stays in any month that a scheduler names and the box has seen. The new month's bytes are booked to the last one, and the new month later starts from 0.

**Not tried yet.** Note where the box's own month began even while a scheduler names another, and keep to both counts. The earlier fix stays meanwhile:
without it a box's own calendar, which is far likelier to be wrong than a server's, does the same.

**Test.** `tools/known-issues/cases/lagging_calendar_resets_limit.py`, which is expected to fail.

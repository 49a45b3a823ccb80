# A box whose calendar was ahead stopped DASH players on a healthy channel

**Found by** a model tester of the fixes to live channels. The fix for [tuning in during an outage](dashjs_tuning_in_during_outage_freezes.md) caused it.

**How it showed.** With the calendar 15 s ahead, dash.js ended and Shaka Player froze.

**Cause.** A gateway that had not seen the MPD change judged its age by the index's date, and so gave a page the MPD of a standstill. The wrong guess was that one such first MPD does no harm.

**Fix** (d66519a9). That was undone, and no outage is judged by the box's calendar.

**Test.** `ChannelPlayerTest.aBoxWhoseCalendarIsAheadSeesNoOutage`.

**Cost.** The freeze that it had cured became a known issue again.

This entry was written afterwards, from the commit and the entries that it links to.

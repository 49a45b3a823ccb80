# A restarted encoder's files passed for the old ones

**Found by** random broadcasts.

**How it showed.** `moments=13 dash=1 subs=2 start@0 restart@2500+21500`: an empty subtitle file gained the next run's cue. `moments=4 start@0 blackout@2600+1600 restart@3200`: a listed segment became the next run's gap. `moments=4 subs=2 start@0 kill@4400 restart@4400`: the next run's subtitles were never taken.

**Cause.** Any subtitles begin as empty ones do, and a gap has no bytes to differ. A file under the number of one that had passed also counted as having grown, and was held for a segment.

**Fix.** Subtitles grow only within a segment and a half. A gap in place of the newest segment is a restart. Adopted subtitles that were written since follow the pictures' seam.

**Cost.** A cue that is added to a listed file later than that is lost.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.

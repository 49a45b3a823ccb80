# An encoder that restarted and appended gave its parts' number to another segment

**Found by** random broadcasts.

**How it showed.** `moments=4 parts=1 start@0 restart@3900/appending`. Players had parts of one run under a number whose segment was of the next.

**Cause.** Only a playlist that began afresh counted as a restart, and only a restart kept the unfinished segment's number. Beside an MPD that was named first, the parts were also dropped before the playlist could ask for them, and the MPD's later restart broke off the new run's.

**Fix.** A discontinuity after parts that its segment does not begin with is a new run, for every playlist of the ladder. The last parts are kept for the other manifest, and a run that one manifest has begun is not begun again.

**Cost.** Players' numbers are then one ahead of the encoder's.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.

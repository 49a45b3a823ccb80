# A DASH client that ignores `Location` got other segments for times that it had had

**Found by** a model tester of live channels (N10).

**How it showed.** After a standby on another encoder leapt from an old index, the MPD at the first URL named that encoder's segments for times that had been played.

**Cause.** `Reloaders` gave all MPD clients but desktop players the newcomers' MPD, since "an MPD's times stay as they are". That stopped being true when leaps began to fill what they had passed over.

**Fix.** Such a client gets the newest start only within the edition that it joined, and keeps its start from then on. The first fix kept every client to its start. A page that tuned in again and again then never saw a late start's past, and `box_restart_takes_dash_past` could not run.

**Cost.** After a new edition, a fresh player on a device whose last one ignored `Location` lacks the past that was read late, until that device has been away for 30 s and three segments.

**Test.** `ReloadersTest.anMpdsPlayerGetsAPastThatGrowsInItsEditionButNotOneThatALaterEditionMayHaveFilled`, and `tools/known-issues/fixed/leap_renames_dash_times.py`.

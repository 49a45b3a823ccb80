# A dead encoder's leftovers still replaced a recording

**Found by** a model tester of live publishing, who tried [the first fix](dead_backup_replaces_recording.md) on real processes.

**How it showed.** An event ran on two encoders and ended well. A publisher was then started on the one that had died, and the name became a frozen programme of its leftovers. There were three triggers:
a plain publisher on a sliding window; one on an `EVENT` that had run 60 s past its publisher; and any publisher on an MPD whose segments only the clock lists.

**Cause.** The first fix guessed. A plain publisher waited only if the newest 40 s of its encoder had some of the recording, and a clocked MPD always counted as running.

**Fix.** One rule in place of the guess: an encoder that has not finished replaces a recording only once it has been seen to make a segment. For a clocked MPD that is a segment which is there, and
whose time came after the MPD was first read. A waiting standby reads and drops such segments, since their manifest says nothing.

**Wrong guess.** That an operator who starts other content wants it on air at once, and that a delay of one segment was worse than the risk. A supervisor starts publishers too.

**Rejected.** Asking only for the date of the newest clocked file. An encoder that lags, or restarts on the same timeline, needs the search that the intake already makes.

**Tests.** `RerunTest.norIsAnotherEncoderThatDiedWithoutAnEnd` and `norIsOneWhoseSegmentsTheClockGoesOnListing`. Four of their six cases failed first; the other two are the first fix's.
Four older tests, in `RerunTest`, `HandoverTest` and `ChannelPlayerTest`, began the next event on an encoder that stood still, which is the bug's own input. Their encoders now make a segment, and their assertions are unchanged.

**Cost.** The next event under a name goes on air up to one segment later, and later by its lag too if the clock lists its segments. A sliding window that was already full has lost its oldest segment by then.

**Left.** A manifest of another name than the recording's replaces it at once, as does a package on demand or another event that has finished. An MPD counts as finished once an end that it states has passed.

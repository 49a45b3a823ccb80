# An event was played twice after ffmpeg appended under higher numbers

**Found by** a model tester of this release's live fixes.

**How it showed.** With `append_list` and `-hls_start_number_source epoch`, a restart listed the same files under new numbers. Players got gaps, and then the past again.

**Cause.** Only a new session was searched for players' last segment.

**Fix.** So is any listing whose numbers have gone up. The run goes on after that segment, with no gaps.

**Cost.** One read at such a restart.

**Test.** `GrowingPastTest.itIsNotPlayedAgainIfARestartListsItUnderHigherNumbers`.

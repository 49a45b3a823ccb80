# Shaka Player never saw a live DASH channel end

**Found by** a model tester of clients and publishing.

**How it showed.** Shaka Player 5.3.8 played the last segment and then buffered for good, in nine runs of nine. With `--end-after-s 0` it ended. So does one that tuned in while the timeline's start was still listed.

**Cause.** When an MPD that had no length turns static, Shaka's `DashParser` adds the earliest segment time that it has seen to the length. It corrects that only if it still has a segment to fetch. The end is held back, so it has none.

**Fix.** If a player asked for the running MPD within the last 15 s, `ShownMpd` ends it in two steps. For two update periods and 2 s it stays dynamic, with its update period and a length. Then it is static, as published.
Shaka adds nothing to an MPD that already had a length.

**Failed tries.**

- A dynamic MPD with a length and no update period [ends no player](dash_end_cut_short.md).
- With the true length in the first step, four dash.js players of ten never reported the end. Stalled just short of it, they sought to it, and the seek never finished. That length is now 10 s too long.

**Tests.** `ShownMpdTest.anEndThatBringsNoSegment...` and `thoseWhoWatchGetALength...`, both seen to fail without the fix.
`anEndedChannelThatCountedFrom1970...` now looks for the true length after the first step.
On a cluster, with Chromium, all 18 Shaka Players and 20 dash.js players that were watching ended, on six channels, one of them after its encoder had restarted.

**Cost.** The end comes 4 s later with segments of 2 s. A player that tunes in during those seconds joins a live channel, not its recording. ffmpeg then does not exit, as it did not before if it had been watching.
dash.js may then [stand at the end](dashjs_tuning_in_during_outage_freezes.md), as it may if it tunes in while the end is held back.

**Left.** By reading, a Shaka Player that misses the first step, as when its box restarts across it, still buffers at the end.

**A regression.** A dash.js that tunes in during the first step [does hang](dashjs_tuning_in_at_end_hangs.md).

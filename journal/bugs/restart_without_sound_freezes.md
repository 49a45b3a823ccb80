# A live DASH channel stands still when its encoder restarts without sound

**Found by** a model tester of the last fixes to live channels. The fix of [restart_period_lacks_sound](restart_period_lacks_sound.md) brought it in.

**How it showed.** ffmpeg restarts at once with pictures only, as for a slate. No new segment is listed for 14 s, where players are 6 s behind. Before that fix it took 2.5 s.

**Cause.** `PlayersMpd.waits` holds a restart's period for five segments while it lacks a type that the last one had, even if that will never come.

**Fix.** The period does not wait if the MPD is ffmpeg's, which lists every representation from the start. No MPD states that, so ffmpeg is known by its bare `ProgramInformation` and its `ServiceDescription` 0.
A shorter wait for all was ruled out: Shaka Packager's sound came 6 s late, and until it comes, its MPD is that of a channel without sound.

**Test.** `LiveTimelineTest.aRestartOfFfmpegWithoutSoundWaitsForNone`, seen to fail first.

**Cost.** Any other packager that restarts without sound still comes back five segments later. Not waiting would freeze dash.js for good whenever the sound is only late.

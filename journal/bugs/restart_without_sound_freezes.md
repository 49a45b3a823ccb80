# A live DASH channel stands still when its encoder restarts without sound

**Open.**

**Found by** a model tester of the last fixes to live channels. The fix of [restart_period_lacks_sound](restart_period_lacks_sound.md) brought it in.

**How it shows.** ffmpeg restarts at once with pictures only, as for a slate. No new segment is listed for 14 s, where players are 6 s behind. Before that fix it took 2.5 s.

**Cause.** `PlayersMpd.waits` holds a restart's period for five segments while it lacks a type that the last one had, even if that will never come.

**Not tried yet.** A shorter wait, or one only for packagers that list representations late. The fix stays meanwhile, since without it dash.js froze for good at ordinary restarts of Shaka Packager.

**Test.** `tools/known-issues/cases/restart_without_sound_freezes.py`, which is expected to fail.

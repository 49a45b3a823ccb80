# dash.js hung on an ended channel whose timeline counted from 1970

**Found by** a model tester of live DASH, from reading.

**How it showed.** The channel ended as a static MPD of 57 years, with its segments at the very end. dash.js, tuning in afterwards, hung its whole page in Chromium.

**Cause.** It starts at the period's start, and looks for the first segment in steps of half a second.

**Fix.** If that segment is over a day into its period, the gateway moves the timeline so that it starts there. It does so only from 15 s after it last showed the channel running, since those who were watching need the end on their own timeline.

**Test.** `ShownMpdTest.anEndedChannelThatCountedFrom1970...`, seen to fail first. No browser was run on the fix.

**Left.** A player that tunes in within those 15 s, in a home where another was watching, still gets the long timeline: [dashjs_hangs_just_after_epoch_end](dashjs_hangs_just_after_epoch_end.md).

# A restart's period came without its sound

**Found by** a model tester of the fixes to live channels.

**Showed:** After Shaka Packager restarted, players got the new period with pictures alone, and dash.js froze for good.

**Cause:** It lists an adaptation set only from its first segment on, and a period waited only for what was listed.

**Fix:** A restart's period waits up to five segments for a type that the period before had.

**Test:** `LiveTimelineTest.aRestartsPeriodWaitsForSoundThatIsListedLate`, written with the fix and not run on the code before.

**Cost:** an encoder that restarts without sound comes back five segments later. A publisher that starts on such an MPD has no period before it, and does not wait.

# dash_js_end_is_missed

A fault in a test, not in the product.

**Found by** CI.

**How it showed.** `DashTest.shakasSingleFilesAreCutByTheirIndexAndPlayInDashJs` waited 90 s for the end, with all 30 frames played and the clock at 3.0 s of 3.

**Cause.** The test's page took the end only from the video element. dash.js also looks for the end on a timer, every 200 ms.
If the timer is first, dash.js seeks to the end and pauses (`PlaybackController._onPlaybackEnded`), and the element's `ended` stays false.
The same files from a plain web server, with no gateway, did this in 4 of 48 runs. The first guess, that the sound outlasts the MPD, was wrong: both are 3 s long.

**Fix.** The page also takes dash.js's own `PLAYBACK_ENDED` for the last period. All 48 runs reported the end that way.
So that this is no looser, the test now also requires that the clock has reached the end. Its wait is unchanged.

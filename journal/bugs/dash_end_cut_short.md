# An ended MPD stopped where its first representation had

**Found by** a model tester of live channels.

**Showed:** Sound that stopped at 20 s of 50 gave a stream of 20 s, and a window that no longer slid.

**Cause:** A period ended where its shortest series did.

**Fix:** Series that are over two segments behind are left out of that end, as are subtitles and thumbnails. The stream ends with its longest series, or with the shortest if they are within half a second.

**Test:** `LiveTimelineTest.aStreamWhoseSoundStopsSlidesOnAndEndsWithItsPicture`. The tests were written after the fix, and then seen to fail on the code before it. `aStreamWhoseSoundIsAMomentLonger...` covers the half second: with a length of 8 ms more than the picture had, Shaka never ended.

**Failed try:** to help players end, the MPD first stayed dynamic for a segment, with a length and no update period, as DASH-IF describes. Then neither dash.js 5.2.1 nor Shaka 5.3.8 ended at all: both stopped reloading, and end only on a static MPD. That is undone.

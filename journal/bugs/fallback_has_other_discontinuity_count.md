# The gateway counts a discontinuity that the fallback has forgotten

**Open.** It came with the fix for [restart_renumbers_discontinuities](restart_renumbers_discontinuities.md), which stays since that bug was worse.

**Found by** a model tester of the fixes.

**How it showed.** ffmpeg ran a ladder with `append_list`. Once its first tag had slid out, the gateway said `EXT-X-DISCONTINUITY-SEQUENCE:1` and the fallback nothing. hls.js that changed rung at the fallback gave `discontinuity sequence mismatch` on its return.
It recovered each time, and lost 4 s where sound had its own playlist. With no other rung to go to it may be fatal; that was not tried.

**Cause.** The source changes its segments' discontinuity numbers, which RFC 8216 forbids. The gateway keeps them, so the two differ.

**Why it is left.** An undo would again stop hls.js for good at an encoder's restart, which needs no outage. Taking on the source's count would change the numbers of players that saw the tag; it was not tried.

**Test.** `LiveAdsTest.aDiscontinuityThatHasSlidOutIsCountedAsTheFallbackCountsIt` is expected to fail.

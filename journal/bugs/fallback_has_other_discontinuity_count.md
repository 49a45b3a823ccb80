# The gateway counts a discontinuity that the fallback has forgotten

**Open.** It came with the fix for [restart_renumbers_discontinuities](restart_renumbers_discontinuities.md), which stays since that bug was worse.

**Found by** a model tester of the fixes.

**How it showed.** ffmpeg ran a ladder with `append_list`. Once its first tag had slid out, the gateway said `EXT-X-DISCONTINUITY-SEQUENCE:1` and the fallback nothing. hls.js that changed rung at the fallback gave `discontinuity sequence mismatch` on its return.
It recovered each time, and lost 4 s where sound had its own playlist. With no other rung to go to it may be fatal; that was not tried.

**Cause.** The source changes its segments' discontinuity numbers, which RFC 8216 forbids. The gateway keeps them, so the two differ.

**Why it is left.** No playlist can satisfy both sides. The fallback gives one segment the count 1 while the tag is listed and 0 afterwards. The gateway can keep that segment's number or follow the fallback, and it does not write the fallback's text.

**Tried.** Following the source again, by leaving out the splice, made this entry's test pass and `aSegmentKeepsItsDiscontinuityNumber...` fail: segment 498 changed its count.
That stops hls.js for good at an encoder's restart, which needs no outage, so it was undone.

**Test.** `LiveAdsTest.aDiscontinuityThatHasSlidOutIsCountedAsTheFallbackCountsIt` is expected to fail.

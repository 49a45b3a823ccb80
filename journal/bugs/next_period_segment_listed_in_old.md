# An MPD listed the next period's first segment in the old one, and took it back

**Found by** a model tester of parts and the library.

**How it showed.** Beside LL-HLS, each period gained a segment at its end. It was withdrawn, and its media came again in the next period.

**Cause.** A first part was taken as proof that the period goes on. Parts that follow a playlist prove nothing of periods.

**Fix.** The index states the newest segment that the source's MPD has itself offered in chunks, and no later one is listed early. A segment that has been listed stays listed when its parts are no longer stated, or when the playlist has it whole first.

**Cost.** An MPD whose source offers only whole segments no longer borrows the playlist's parts. It keeps its usual delay, as it would if it were published alone. Nothing can tell when such a source will begin a period.

That cost has since gone: such a segment [stays in its period](../late-periods.md), and the MPD borrows parts again.

**Test.** `LowLatencyDashTest.aGrowingSegmentIsListedOnlyIfItsPeriodGoesOn`, the test after it, and the stories with `cues` and `parts` in `holding.txt`.

# Shaka Player never sees a live DASH channel end

**Open.** **Found by** a model tester of clients and publishing, in the last minutes in which code could change. The cause is that tester's, and no fix was tried: it needs trials in browsers.

**How it showed.** Shaka Player 5.3.8 played the last segment and then buffered for good, in nine runs of nine. With `--end-after-s 0` it ended. Nothing is lost but the end itself.

**Cause.** When an MPD turns static, Shaka adds the start of its seek range to the duration, and corrects that only if it still has a segment to fetch. The end is held back, so it has none.
Ending with a dynamic MPD that has a duration and no update period may do.

**Test.** `ShownMpdTest.anEndThatBringsNoSegmentLeavesTheMpdDynamicForThoseWhoWatch` is expected to fail. It shows that manifest, and runs no player.

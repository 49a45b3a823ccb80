# The library put unlisted video before a clip

**Found by** a model tester of clients and publishing.

**How it showed.** A playlist listed the last 250 frames of a single file, and `SaveTrack` saved all 1,500.

**Cause.** `Initialization.of` took all that lies before a file's first segment for its initialisation.

**Fix.** It takes the range that `EXT-X-MAP` or a `SegmentList` names, and nothing where they name none. A `SegmentBase` file keeps its whole start, with its index.

**Test.** `InitializationTest.whatAManifestLeavesOutOfItsFileIsNoInitialization`, for HLS and DASH, seen to fail first. The case and its control held.

**Cost.** None.

# ffmpeg's own DASH was refused

**Found by** a model tester of the fixes to publishing.

**How it showed.** With sound that ends early, or key frames further apart than the segments, `publish` missed a last segment that ffmpeg never wrote.

**Cause.** The fix of `dash_last_segment_missing` refused the package if over half a second of that segment lay in the period.

**Fix.** The manifest cannot tell that from a lost file, so the package is published with a notice that names the file and the time. An error page in its place is still refused.

**Test.** `SourceBytesTest.aMissingLastDashSegmentIsNamedUnlessNextToNoneOfItIsPlayed`, which replaces the test of the refusal.

**Cost.** A last segment that really is lost gives a notice, not exit status 2.

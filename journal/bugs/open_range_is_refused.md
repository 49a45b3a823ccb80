# A DASH range with no last byte was refused

**Found by** a model tester of sources.

**How it showed.** `mediaRange="16016-"` gave status 2.

**Cause.** The pattern needed both numbers.

**Fix.** Such a range ends with its file, in `range` and `indexRange` too.

**Test.** `SourceBytesTest.aRangeWithoutALastByteGoesToItsFilesEnd`, seen to fail first.

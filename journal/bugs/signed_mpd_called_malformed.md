# An MPD with many signed URLs was called malformed

**Found by** a model tester of what surrounds the programs.

**How it showed.** A sound MPD with over 100,000 `&amp;` was refused as not well-formed.

**Cause.** JDK 25 limits the size of entities to 100,000, and counts the predefined ones.

**Fix.** `Xml` and the library's `Initialization` lift both limits. Neither accepts a document type, so nothing can expand.

**Test.** `SourceBytesTest.anMpdMayHaveManySignedUrls`.

**Cost.** None.

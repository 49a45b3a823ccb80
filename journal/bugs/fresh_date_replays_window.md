# A file fetched in its first second seemed rewritten later

**Found by** a model tester of the fixes to publishing.

**How it showed.** After a cache had served an old playlist, a live channel played its window again.

**Cause.** The fix of `source_replaced_mid_publish` left `Last-Modified` out of a version where it equalled `Date`, to spare scripts that date each answer anew. So one file had two versions.

**Fix.** That is undone. On demand a new version now costs only a second reading.

**Test.** `HttpSourceTest.aFileHasOneVersionInTheSecondOfItsWritingAndLater`.

**Cost.** A source that dates each answer anew is read twice.

# Small files were published empty

**Found by** a model tester of clients and publishing.

**How it showed.** A server answered 416 to a range that ended past the end, and every file under 512 bytes was published with none.

**Cause.** `HttpSource.stat` took any 416 for an empty file.

**Fix.** After a 416 it reads the whole file. An empty local file now gets a notice too.

**Test.** `HttpSourceTest.aRangeThatIsRefusedForEndingLateDoesNotMakeTheFileEmpty`.

**Cost.** One more request for an empty file.

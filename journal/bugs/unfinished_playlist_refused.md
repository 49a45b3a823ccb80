# A package whose segments never changed was refused as changed

**Found by** a model tester of the fixes to publishing.

**How it showed.** Two servers with their own dates and a dated MPD, or a growing playlist, gave exit status 2.

**Cause.** After a new date, the fix of `source_replaced_mid_publish` compared the manifests too.

**Fix.** It reads again only the segments and keys of the first reading.

**Test.** `SourceBytesTest.serversMayDifferInTheirDatesAndManifestsIfTheSegmentsAreTheSame`.

**Cost.** A replacement before any segment is read, which keeps every size and key but changes the manifest, as in its IVs, is not noticed.

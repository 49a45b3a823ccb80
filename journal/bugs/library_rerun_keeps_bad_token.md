# Publishing a library again left a wrong token at the origins

**Found by** a model tester of titles and publishing.

**How it showed.** After a mistyped `source-headers`, the same `publish --library --in-place` said "unchanged", and the title did not play.

**Cause.** A title's stamp covered its files and the command's headers, and not what the origins hold now.

**Fix.** For a title in place it also covers the stamp of the origins' permit, which rises with every change of URLs or headers.

**Cost.** One more small call for each such title. The first run after the upgrade reads an in-place library once.

**Test.** `OriginUploadsTest.aLibraryInPlaceIsLinkedAgainOnlyIfItsHeadersWereChangedMeanwhile`.

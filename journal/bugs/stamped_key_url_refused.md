# A package was refused for a new stamp in its key's URL

**Found by** a model tester of the fixes to live channels and publishing, from reading.

**How it showed.** The source's servers gave different ETags for the same bytes, and its key URL had the minute in it. `publish` said that the files had changed.

**Cause.** `NamedKeys` took other ETags and another key URL for a package that was encrypted anew. Reading the segments twice cannot rule that out, since both readings may come after the change.

**Fix.** The request for a file's size already brings its first 512 bytes, just after the manifests were read. If every file in doubt still begins with those, AES-128 has the same key and IV, and a new stamp in its URL is no change.
Ignoring stamps without that evidence was not built: a time may choose the key. [reencrypted_web_package_unplayable](reencrypted_web_package_unplayable.md) has the rest.

**Test.** `SourceBytesTest.aNewStampInAKeysUrlIsNoChangeIfTheSegmentsBeginAsTheyDid`, seen to fail first.

**Cost.** Sample encryption leaves a segment's beginning clear, and a file's beginning says nothing of its ranges. Such packages are still refused when both their ETags and their key URLs change, since they may really have.

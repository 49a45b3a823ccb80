# Ranged files that differed only in their query were one file

**Found by** a model tester of titles and origins.

**How it showed.** With `media.mp4?track=audio` beside `media.mp4?track=video`, every audio segment was signed with bytes of the video.

**Cause.** `WebFolder.locate` compared ranged URLs without their queries, since a query may only sign one range.

**Fix.** `WebNames` asks the source: URLs share a path only if their files have the same size and the same 32 KiB in the middle. A path for each URL was not built, as a file with a signature for each range would be stored once for each. ETags were not used, as nginx makes them of date and size, and mirrors differ. A sample is no proof, so `Edition` reads a piece from every URL that a manifest gives for it, and refuses the package if they differ. That also guards all other ways for two files to get one path.

**Test.** `SourceBytesTest.rangedFilesThatDifferOnlyInTheirQueriesKeepTheirOwnBytes` and `filesThatOnlyLookAlikeAreRefused`. `aFileWithASignatureForEachRangeIsStoredOnce` guards what worked.

**Cost.** Two more requests, one after the other, for each further URL of a ranged file. A piece with several URLs is fetched from each.

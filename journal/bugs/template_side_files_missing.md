# An MPD named index files that were not published

**Found by** a model tester of the known suspicions.

**How it showed.** The gateway's MPD named files in `index` and `bitstreamSwitching`, and both got 404.

**Cause.** Only the elements for those files were known, and not the attributes.

**Fix.** The attributes are taken out with a notice, as they already were for private and live MPDs. Both are optional aids. Publishing their files would have refused packages that lack them and play today.

**Test.** `SourceBytesTest.anMpdNamesNoFileThatTheTitleLacks`, seen to fail first.

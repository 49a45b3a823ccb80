# The library played a whole film once for each period

**Found by** a model tester of clients and publishing.

**How it showed.** Shaka Packager with `--ad_cues '4;8'` writes three periods over one file for each track. `SaveTrack` saved the film three times over. The gateway was right.

**Cause.** `DashPackage.ofFile` listed every segment of the file's index for each period, whatever its offset and length.

**Fix.** Where periods name one file of a representation with different offsets, each lists the segments that reach into it by 100 ms, and little ones at its bounds. One that the period before ended with is not listed again, which also covers a file without an index.
What no period plays is still served. Other files are listed whole as before: cutting those too would give every title with one period a chance of a new edition, for no gain.

**Tests.** `TemplatesTest.periodsThatShareAnIndexedFileEachPlayTheirPartOfIt` and `periodsThatShareAFileWithoutAnIndexPlayItOnce`, seen to fail first.

**Cost.** Such a title has to be published again, which makes a new edition.

# An fMP4 automatic stream froze hls.js on segments without key frames

**Found by** a model tester of the standards.

**How it showed.** A ladder that was cut by time showed 20 pictures of 240 in hls.js, and all from a web server.

**Cause.** Only MPEG-TS had to begin with a key frame. The stream puts an initialisation before each segment, after which a browser drops pictures up to the next key frame.

**Fix.** `FragmentFraming` demands a sync sample of each track, and for H.264 and HEVC an IDR picture, since an open GOP's key frame is a sync sample too.
A live ladder can stop fitting under its players. One that plays on then gets one more initialisation, and none after it (`Mixture`).

**Cost.** x265's default, an open GOP, has no automatic stream.

**Tests.** `RandomLaddersTest`; `AutoStreamTest.anMp4IsMixedOnlyIfNoPictureRefersToTheSegmentBefore` and `aLiveLadderThatStopsFittingBringsOneMoreInitializationAndThenNone`.

# A track lacked the segments that it shared

**Found by** a model tester of clients and publishing.

**How it showed.** `SaveTrack` saved a rendition without its logo or its second ad, and an empty file for a package with I-frame playlists.

**Cause.** Bytes that are listed twice are stored once, and nothing told an application so.

**Fix.** For such a rendition the index gains a text with its order, which `PlayingOrder.of` reads. The format is unchanged, and older gateways ignore the text. Working the order out from the manifests would need a second DASH reader in the library. `SaveTrack` uses it, and passes over tracks without segments.

**Test.** `SourceBytesTest.aRenditionsOrderHasTheSegmentsThatItSharesOrRepeats`.

**Cost.** Such a title has its order only once it is published again, which makes a new edition.

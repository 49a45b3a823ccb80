# A live segment's URI gave another run's bytes after two minutes

**Found by** a model tester of earlier suspicions.

**How it showed.** An encoder restarted from `live0.ts`, 145 s after a player had read its playlist. The paused player's URI then gave the second run's segment, with 200.

**Cause.** `LiveFiles` forgot a name's version with its last content, and began again at 0. Names that wrap around did the same, and so did the early ranges of a single file. An expired key's or map's plain name also led to its newest version, which only a top playlist needs.

**Fix.** `SpentNames` remembers what has been forgotten: for each series of names, the span of its numbers and the highest version. It travels in the index's new `notes`, so a successor knows it too. Only a top playlist's files keep a plain name.

| Option | Verdict |
|---|---|
| One least version, raised at each restart | Misses names that wrap, where nothing restarts |
| Remember every name | Grows for as long as the channel runs, in every index |
| A version on every name, once any has expired | Right, but changes every channel's URIs after two minutes. It is what names that form no series get. |

**Tests.** `LiveChangesTest.aNameThatWasForgottenLongAgoDoesNotGiveTheNextRunsBytes` and `noUriComesTwiceFromAnEncoderWhoseNamesWrapAround`.

**Cost.** About 25 bytes for each rendition in an index. Random names, and the digests that hide a fetched source's, take up to 5 KB until 256 have expired, and from then on all carry a version. What a publisher of 0.5.0 forgot stays unknown to its successor.

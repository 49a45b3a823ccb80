# A binary error message passed as a live rendition's first segment

**Cause.** A file that is no text and no known media is judged by its rendition's earlier segments, and the first has none.

**Fix.** The first is judged by another that is listed, and gzip never passes there. Refusing every lone one was tried first, and stopped sources of an unknown format
that list one segment. So a lone message that is neither text nor gzip still passes, as nothing tells it from such a format.

**Test.** `LiveCdnTest.aMessageThatIsNoTextIsNotTheFirstSegmentEither`.

**The lone message** no longer passes, if it has two words in a row, a JSON member or a closing tag in it. Holding every lone one was tried again: it failed 39 tests, whose sources of an unknown format
publish at once today. Such a segment waits until the rendition has another, which costs an unknown format with text in its header one segment's time at its start. The publisher remembers its hash, so in a window of one
the second passes by the first. Such a source that never has two different segments needs `--any-format`, as the notice says. Two messages that differ still vouch for each other, and one that
looks like ciphertext passes: no structure tells those from media. The tests are `norIsItWhileNoOtherSegmentIsListed` and `anUnknownFormatPassesInAWindowOfOneSegment`.

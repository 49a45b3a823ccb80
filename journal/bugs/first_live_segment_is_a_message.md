# A binary error message passed as a live rendition's first segment

**Found by** a model tester of earlier, unreleased work.

**How it showed.** A source answered 200 with a message for the first segment of a channel, and that was published.

**Cause.** A file that is no text and no known media is judged by its rendition's earlier segments, and the first has none.

**Fix.** `SegmentGate` judges the first by another that is listed, and a compressed one never passes. A lone one waits for another if it has two words in a row, a JSON member or a closing tag in it. The publisher remembers its hash, so in a window of one the second passes by the first.

**Test.** `LiveCdnTest.aMessageThatIsNoTextIsNotTheFirstSegmentEither` and `norIsItWhileNoOtherSegmentIsListed`, seen to fail first, and `anUnknownFormatPassesInAWindowOfOneSegment`.

**Failed try.** Holding every lone one failed 39 tests, whose sources of an unknown format publish at once.

**Cost.** An unknown format with text in its header starts one segment later.

**Later.** [Messages that differ no longer vouch for each other](message_looks_like_ciphertext.md).

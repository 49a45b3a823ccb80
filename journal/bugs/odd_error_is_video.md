# An error message that was not UTF-8 was signed as video

**Found by** a model tester of the known suspicions.

**How it showed.** One segment of a clear MPEG-TS rendition was 32 bytes of Latin-1, 48 of Windows-1251, or a deflated page. The gateway served it.

**Cause.** Whatever might be ciphertext passed, though the playlist had no key.

**Fix.** A reference now says whether its manifest declares it encrypted, and `Shape` judges by that. A clear file of no known format is refused beside a container or subtitles, and so is an encrypted one that is not whole blocks. A file in gzip, zlib or Zstandard is never a segment.

**Test.** `FormatsTest.norIsAnyOtherAnswerThatIsNotWhatThePlaylistDeclares`, seen to fail first, and `encryptedSegmentsMayStandBesideClearOnes`.

**Cost.** A rendition that mixes containers with files that are encrypted without a tag needs `--any-format`.

**Later.** [Sizes tell most messages from ciphertext](message_looks_like_ciphertext.md).

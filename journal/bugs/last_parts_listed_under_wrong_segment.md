# At a channel's end, each segment was listed with the next one's parts

**Found by** a model tester of parts and the library.

**How it showed.** When the last segment came with `EXT-X-ENDLIST`, a page got segment 8 with the parts of 9, and lost the parts of 9.

**Cause.** A page gets that segment only with the end. Parts were placed by counting back from the end of a playlist that was one segment longer.

**Fix.** `PartedPlaylist.write` is told that the last segment is held back, and lists its parts as those of a growing one. A reload for one of them is answered at once.

**Cost.** None.

**Test.** `LowLatencyHlsTest.aLastSegmentThatAPageGetsOnlyWithTheEndKeepsItsPartsMeanwhile`.

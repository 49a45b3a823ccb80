# The second URL answered byte ranges with the whole file

**Found by** a model tester of the gateway.

**How it showed.** ffmpeg and mpv showed 26 pictures of 120, and exited with 0.

**Cause.** Only the top playlist asked whether a title can have an automatic stream. Any media playlist had its segments renamed, and those ignore ranges.

**Fix.** `Rungs` decides for both. On demand, and for a lone playlist, what is not offered is served as published. A live ladder may stop being fit while its URLs must stay, so there a segment keeps its published URL if it is a range, an encrypted MP4, or an MP4 for a player that fails on those.

**Test.** `AutoStreamTest.aLonePlaylistIsAsPublishedAtTheSecondUrl` and `aLiveRungsByteRangesKeepTheirFile`.

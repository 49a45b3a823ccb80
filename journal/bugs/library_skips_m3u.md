# `--library` left out a playlist that ends in `.m3u`

**Found by** a model tester of the clients.

**How it showed.** It exited with 0, and the title was 404. So was a folder named `...And Justice for All`.

**Cause.** Only `.m3u8` and `.mpd` were looked for, and every name with a leading dot counted as hidden.

**Fix.** An `.m3u` counts if it has HLS's tags, so lists of songs do not. A name may begin with three dots.

**Test.** `LibraryTest.aPlaylistMayEndInM3uAndAFolderBeginWithThreeDots`, seen to fail first.

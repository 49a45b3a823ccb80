# `--library` left out the titles below a playlist that it could not read

**Found by** a model tester of the fixes to live channels and publishing, from reading.

**How it showed.** With an empty `series/trailer.m3u8`, only `series` was reported as failed. The episodes below it were left out without a word.

**Cause.** `Library` did not look below such a folder, lest its renditions pass for titles.

**Fix.** It looks, and takes each folder with an MPD or a playlist of playlists. A folder with media playlists alone may be a rendition, so it is left out with a notice that names the cause.

**Test.** `LibraryTest.aTopPlaylistThatCannotBeReadHidesNoPackageBelowIt`, seen to fail first.

# `--library` took a playlist of key frames for the film

**Found by** a model tester of the clients.

**How it showed.** `/film/` led to `iframe_index.m3u8`, where VLC showed 5 pictures of 120.

**Cause.** A folder's tops were ordered by format and name alone, and the first is the entry.

**Fix.** Playlists of key frames or thumbnails come last.

**Test.** `LibraryTest.aPlaylistOfKeyFramesIsNeverTheEntry`, seen to fail first.

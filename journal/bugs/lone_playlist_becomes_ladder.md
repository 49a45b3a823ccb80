# A channel froze when its one playlist became a top playlist

**Found by** a model tester of live channels, from reading.

**How it showed.** The encoder restarted with a ladder under the same name. The publisher said that the playlist "lists playlists, not segments", and waited for good.

**Cause.** `LiveHls` never read the top again once it had been a media playlist.

**Fix.** When it has listed playlists for three segments, it is followed as a top playlist. The last media playlist stays until a variant can be played.

**Test.** `LiveChangesTest.aMediaPlaylistThatBecomesATopPlaylistIsFollowed`, seen to fail first.

**Cost.** HLS has no way to turn one kind of playlist into the other, so players that were watching have to load it again. The publisher says so.

**The reverse** was left at first, and a model tester of the fixes showed it with ffmpeg (`ladder_to_lone_playlist_freezes`). It is open: the fix was undone, for the reason in [slate_ends_channel](slate_ends_channel.md).

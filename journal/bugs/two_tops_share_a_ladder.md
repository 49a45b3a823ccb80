# Two top playlists of one title became one ladder

**Found by** a model tester of the clients.

**How it showed.** In a shortage, a player of the French playlist got the English version for 38 s of 40.

**Cause.** A ladder was named only by its codecs and kind, so the rungs of both were chained together.

**Fix.** A ladder's name includes its top manifest, in HLS and DASH, live too. On demand, two tops that share a whole rung are still one ladder.

**Test.** `SourceBytesTest.twoTopPlaylistsAreOneLadderOnlyIfTheyShareARung`, seen to fail first.

**Cost.** Such a title has to be published again.

# A restart that renamed a playlist took its past out of the recording

**Found by** a model, by reading.

**How it showed.** The top playlist led only to the new names, which began at the restart.

**Cause.** A local playlist was known only by its path.

**Fix.** In an `EVENT`, a new playlist takes the path of one of its kind that the top has dropped, the largest first. Players on it go on without a reload.

**Cost.** A fallback has the encoder's names, so its copy of that path stands still. A lone playlist that becomes a ladder, or the reverse, still loses its past.

**Test.** `GrowingPastTest.aPlaylistThatARestartRenamesKeepsItsPathAndItsPast`.

# A takeover forgot subtitles that the encoder named late

**Found by** a model tester of events and origins.

**How it showed.** They began again at number 0, and the recording had none from before.

**Cause.** A successor adopted only the playlists that its encoder named within three segments' time.

**Fix.** It adopts all at once, and goes on publishing those that the encoder has yet to name. One that returns passes the seam with the others. A sliding playlist that the adopted top no longer named is dropped.

**Cost.** The index keeps a retired playlist of an event to its end.

**Test.** `GrowingPastTest.aTakeoverKeepsSubtitlesThatItsEncoderNamesLate`, also through two takeovers.

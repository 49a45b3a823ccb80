# A player's numbers went back at its end, once the next programme began

**Found by** a model tester, who saw it once, as a lead.

**How it showed.** A player that had been numbered on into a new edition got lower numbers for that edition's end, once a third had begun.

**Cause.** [Keeping a player at its end](ended_channel_swaps_edition.md) sent a replaced edition's playlists as published, without the shifts that the player had.

**Fix.** `Numbering` keeps the shifts of the editions that it has left, while they are listed, and applies them.

**Test.** `ChannelPlayerTest.aPlayerKeepsItsNumbersAtAnEndWhenTheNextProgrammeBegins` and `aPlayerIsNumberedOnIntoAnEditionThatCameAndEndedBetweenTwoReloads`, seen to fail first.

**Cost.** None.

**Left.** Only the last edition's shifts are stored. By reading, the earlier ones are lost if another player at the box has tuned in to the next programme and the box then restarts, or opens eight other titles.

# A player's numbers went back at its end, once the next programme began

**Found by** a model tester, who saw it once, as a lead.

**How it showed.** A player that had been numbered on into a new edition got lower numbers for that edition's end, once a third had begun.

**Cause.** [Keeping a player at its end](ended_channel_swaps_edition.md) sent a replaced edition's playlists as published, without the shifts that the player had.

**Fix.** `Numbering` keeps the shifts of the editions that it has left, while they are listed, and applies them.

**Test.** `ChannelPlayerTest.aPlayerKeepsItsNumbersAtAnEndWhenTheNextProgrammeBegins` and `aPlayerIsNumberedOnIntoAnEditionThatCameAndEndedBetweenTwoReloads`, seen to fail first.

**Cost.** None.

**Later.** Only the last edition's shifts were stored. The earlier ones were lost if another player at the box had tuned in to the next programme and the box then restarted, or opened eight other titles.
Now they are stored too, and both cases read that store. `ChannelPlayerTest.itKeepsThemThroughARestartAfterAnotherHasTunedIn` was seen to fail first.
The file `numbering` gains a field, which earlier versions ignore. `NumberingFileTest` reads a file without it.

# A title that could not start held up everything else in the home

**Found by** model testers of the core, and of a record of clients' requests.

**How it showed.** With the origin down, someone tried a title with a key, and turned to a film that idle boxes held. The film was refused for 10 to 13 s.

**Cause.** A start-up fetch has the home's whole line, and had it even with nothing to fetch from. The gateway lets that fetch outlast its player's request.

**Fix.** A start that no box has, and that an origin has failed or was never asked for, holds up only its own title's reading ahead. It takes the line again as soon as it has a source.
Letting that reading ahead go too would be simpler, but in a surge it would send more to an origin that is already turning starts away.

**Cost.** Such a start shares the line with other titles for the moment between its lease and the next turn.

**Test.** `OriginOutageTest.aStartThatNothingCanSupplyDoesNotHoldUpATitleThatBoxesHave`, written first. Its first form passed without the fix: its film had one rung, which passes as a rescue.

# A rewound player that paused was refused its playlist

**Found by** reading, with [the fix that left it](missed_index_stops_catch_up.md). 0.5.0 did not have it.

**How it showed.** In a unit test: while a newer index could not be had, a player far from the edge was refused its reloads after a pause of 15 s.

**Cause.** Being rewound was a time: when the home last got such a segment.

**Fix.** It is also a place. `Rewinders` keeps each client's last segment, and the distance to the end counts across editions.
A failed delta is also no longer forgotten because a look at the whole indexes found nothing new, which a model tester of viewing had read.

**Tests.** `CatchUpOutageTest.aRewoundPlayerKeepsItsPlaylistThroughAPauseThoughAnotherAtTheEdgeIsTold`; `OpenTitleTest.aDeltaThatCannotBeHadIsNotExplainedAwayByOlderWordOfWholeIndexes`.

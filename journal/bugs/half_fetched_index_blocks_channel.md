# A half-fetched index froze a playlist for good

**Found by** a model tester of relays.

**How it showed.** After its line had dropped for 90 s in mid-transfer, a home served a playlist 160 segments old, with 200.

**Cause.** A download with verified chunks was never given up, and origins had dropped that index. `OpenTitle` counted the failed look as a confirmation.

**Fix.** A fetch that has had no chunk for two periods and a second has stalled. The follower then asks for the edge, and drops it for any newer one, whatever it holds. Only a new index, or word that there is none, confirms a playlist.

**Cost.** A player that can get no newer index for 15 s is held or refused, where it got the old playlist.

**Test.** `FollowerTest.anIndexThatWasHalfFetchedBeforeAnOutageMakesWayForTheNewest` and `OpenTitleTest.anIndexIsNotServedForLongOnceANewerOneCannotBeHad`. An earlier test pinned serving the old playlist for ever; it now covers a channel that has nothing newer.

# Ads with ids of their own used up tracks, and came as empty periods

Also new_ids_give_empty_period.

**Found by** a model tester of sources as they are in the field.

**Showed:** After 253 ids no ad was published. Before that, each new period first came with nothing in it, on which dash.js froze.

**Cause:** Each id took a track for good, and a period was offered before control had listed its tracks.

**Fix:** `LiveLanes` gives a new id a free track of its type, by rank of bandwidth. A period that does need new tracks waits for control, for three segments at most, and is never offered empty.
A rung that sat a period out is brought back into step with fillers.

**Test:** `LivePeriodsTest`, with `adsWithIdsOfTheirOwnNeedNoMoreTracks`. The tests were written after the fix, and then seen to fail on the code before it.

**Wrong first:** the wait for control ran on while origins were down, so after an outage a period lacked a rung. Two of 60 seeds showed it. The nearest bandwidth, tried on paper, turns a ladder upside down when an ad's is lower throughout.

**Cost:** the library finds an ad on the programme's track, whatever its id.

# The standby that lost the race to start exited

**Found by** a model tester of live channels.

**Showed:** Of two standbys that waited for one encoder, one exited with status 2.

**Cause:** The winner's commit erased its draft, and nothing was caught while a channel started.

**Fix:** `LiveLoop` has one retrying loop. A standby whose start is refused waits again, and so finds the winner in the catalogue. One that cannot reach the origins goes on with the same draft, so an outage uses up no ids. Plain `--live` still fails at its first start.

**Test:** `StandbyTest.aStandbyThatLosesTheRaceToStartStandsBy` and `aStandbyOutwaitsOriginsThatAreDownAtItsStartWithOneEdition`.

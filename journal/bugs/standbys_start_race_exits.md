# The standby that lost the race to start exited

**Found by** a model tester of live channels.

**Showed:** Of two standbys that waited for one encoder, one exited with status 2.

**Cause:** The winner's commit erased its draft, and nothing was caught while a channel started.

**Fix:** `LiveLoop` has one retrying loop. A standby whose start is refused waits again, and so finds the winner in the catalogue. One that cannot reach the origins goes on with the same draft, so an outage uses up no ids. Plain `--live` still fails at its first start.

**Test:** `StandbyTest.aStandbyThatLosesTheRaceToStartStandsBy` and `aStandbyOutwaitsOriginsThatAreDownAtItsStartWithOneEdition`.

## It came back

**Found by** the first run of 0.4.0's cases on 0.6.0. Both standbys started the channel, and the one with the lower id exited with 0.

**Cause.** 0.6.0 has a standby exit if its own edition is no longer among the name's, since the name was then unpublished. That compares nonces. A publisher's copy of its edition had none
until it first saw that in the catalogue, and here it was replaced sooner. The tests' cluster drew no nonces, and so could not show it.

**Fix.** A publisher keeps its edition as it was listed.

**Test.** `StandbyTest.soDoesOneWhoseEditionIsReplacedBeforeItHasSeenThatListed`, seen to fail first.

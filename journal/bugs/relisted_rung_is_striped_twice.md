# Relays and viewers disagreed on whether the lowest rung is striped

**Found by** a model tester of relays, by reading.

**How it showed.** In a test, after a ladder was relisted with other sizes, new viewers asked old relays for chunks that they lacked.

**Cause.** A relay carries a rung whole if the top one is listed as eight times its size. Relays and pools kept the sizes that they began with.

**Fix.** A ladder in which that changes is another reel, and gets new relays like any changed ladder.

**Tests.** `SmallTreesTest.newViewersGetTheLowestRungFromRelaysAfterItHasBeenRelistedAsSmall`, seen to fail first.

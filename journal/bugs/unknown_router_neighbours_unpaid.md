# Neighbours behind a carrier's NAT earned nothing if one could not name its router

**Found by** a model tester of credit.

**How it showed.** 12 MB were played from a box, and none credited.

**Cause.** Two private addresses in one /16 were guessed to share a router, and nearly every home is in 192.168/16.

**Fix.** Pay is withheld only for equal, known tags or prefixes. The guess still chooses an address to try. `scheduler_leases_unpaid_total` counts unpaid grants.

**Cost.** Devices of one house earn from each other if one cannot name its router and they share no IPv6 prefix. The ceiling still bounds that.

**Test.** `CandidatesTest.aRouterThatEitherCannotNameMakesNoHousehold`.

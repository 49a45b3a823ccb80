# An earlier release's `close` fails against an upgraded ledger

**Found by** a model tester of the operator's tools.

**How it showed.** The changelog upgrades the ledger in step 2 and commands in step 4, and allows `close` between the two. The earlier `close` then fails.

**Cause.** Its route is gone, since a close that does not name the periods that it saw [can lose one](simultaneous_closes_lose_period.md).

**Fix.** None in the code: the failure changes nothing, and the route would bring that loss back. The upgrade's order has to give `hearthcast ledger` commands the new release with the ledger.
The case was not run again, and there is no test.

# Replacing the admin token by the manual froze every live channel

**Found by** a model tester of upgrades.

**How it showed.** The steps were to restart the servers with the new `admin.sha256`, and then give out `admin.token`. A publisher with a folder of its own was refused from the last origin's restart
until then. Its viewer fell 80 s behind, and about 30 segments were never published.

**Cause.** The order of the steps. A server accepts one token. [A running publisher uses both](admin_token_stops_live.md), but only once its file has the new one.

**Fix.** The command, the manual and the changelog now have the token go to running publishers first. They are left running until the servers are done, since one that starts knows only the new token.

**Not chosen.** Servers that accept both tokens would need a second round of restarts to drop the old one, and would go on accepting a stolen one meanwhile.

**Cost.** None. `status` still fails until the last server has restarted, as the manual says, so each is followed by its `/health`.

**Tests.** `AdminTokenTest.theCommandHasPublishersGivenTheTokenBeforeAnyServerRestarts`, seen to fail first. `aRunningClientReachesEveryServerWhileTheyRestartOneAtATime` follows that order.

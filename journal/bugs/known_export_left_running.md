# The audit left an export running

**Found by** a model tester of the ledger, who had been looking for a hang in `ledger export`.

**How it showed.** After an audit, a `ledger export` ran on for half a minute.

**Cause.** The audit exports every 4 s on a thread of its own. `Cluster.close` killed the ledger but not that command, which waited for a leader.

**Fix.** `close` ends the commands under way, and no more can start.

**Test.** `Closing` in `tools/test_tools.py`, which fails on the old code.

# An export that seemed to hang was left running by the audit

**Found by** a model tester of the ledger, who followed up a known suspicion. It is no fault of the product, as far as could be shown.

**How it showed.** A `ledger export` outlived an audit. In that tester's runs at 32fec20, 13 of 13 exports ended within 20 s, whole or empty, while all three replicas were killed, paused or cut off.

**Cause,** from reading. `tools/audit/story.py` runs an export every 4 s on a daemon thread. `Cluster.close` ends the ledger but not that export, which then waits 30 s for a leader.

**Fix.** None yet. `Cluster.close` should end the commands that it started.

**Test.** None is marked as expected to fail, and the README does not list it, since its case holds. The case has not been run since the ledger's fixes.

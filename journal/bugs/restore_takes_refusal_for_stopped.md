# `control restore` took a replica that refused its token for a stopped one

**Found by** a model tester of the fixes to the commands, who saw it once.

**How it showed.** `control restore --index 0` with another cluster's admin token exited with 0 while control ran, into a folder that no replica had locked.

**Cause.** It asked the three replicas for their status, and counted a 401 as no answer. [The lock](restore_under_running_control.md) guards only a folder in which a replica runs.

**Fix.** A refusal is an answer, so it says that control is running and exits with 2. With control stopped, a wrong token still restores.

**Elsewhere.** `ledger restore` already fails on a refusal. `recover` goes by a file that the waiting replica offers, `init` by the folder, and `apply --stopped` by the operator's word; none asks a server.
Other commands name a server that refuses them as one that lacks the change.

**Not changed.** A paused or cut-off replica on another host looks like a lost host, which a restore must allow for. So does one whose TLS handshake fails, as behind a proxy whose replica has stopped.
Such a replica has another lineage than the restored ones, so they refuse each other's logs.

**Cost.** The replicas are asked in turn, so three lost hosts take 6 s and not 2.

**Test.** `ControlServerTest.replicasOnOtherHostsThatRefuseTheTokenAreNotTakenForStopped`, seen to fail first.

# A paused control follower let in homes that had been shut out

**Found by** a model tester of the operator's tools, control and the ledger.

**How it showed.** A home held a connection to a follower, which was paused while `rotate-keys --retire --stolen`, `set --shared-token off` or `tokens --replace-key` passed. On waking, the follower gave it a working identity.

**Cause.** `EnrolmentDesk` went by the replica's own view whenever that remembered a leader. A follower that is slow or cut off was as stale. No fault was needed: a follower learns of a commit only with the leader's next message.

**Fix.** The desk gets its settings from `LatestSettings` alone. That has the leader commit once after the request has arrived, and waits until the replica has applied as much. Refusals go by it too, since a wrong 403 stops a box.

**Cost.** One more commit for each batch of requests, and one batch at a time at each replica. Throughput was not measured again. A follower that cannot reach the leader's admin port answers 503.

**Not chosen.** Checking each condition in the log would cover the shared token, but devices' tokens and new keys commit nothing. A lease on the leader's word would need clocks.

**Test.** `ControlEnrolmentTest.everyReplicaGoesByTheLastCommandThatWasAnswered`.

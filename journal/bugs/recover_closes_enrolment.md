# `recover` voided the current enrolment token

Found by a model tester of the operator's tools. [An earlier fix](replaced_token_enrols_again.md) caused it.

**How it showed.** A cluster from 0.5.0 replaced its token. After `recover` with half of the servers silent, no box could enrol, though no disk was lost.

**Cause.** Control compared its token with the one that `join.json` had at its start. That had no stamp, so it might have been the later, and both were refused.

**Fix.** The file is read again. That is not enough on separate hosts, where nobody copies it to the replicas, so control also keeps the hashes of the tokens that it has seen replaced. Such a token casts no doubt. Nor does any unstamped one after `recover`, which keeps the log.
A stamp beside the hash was the other design. It would take a stamped token for later than one that a command of 0.5.0 made afterwards.

**Test.** `RecallTest.recoverKeepsTheTokenThoughJoinFileIsStaleAndEveryServerSilent` and `anEarlierReleasesTokenInAStaleJoinFileCastsNoDoubtOnItsSuccessor`.

**Cost.** Two optional fields in control's snapshot. A token that a command of 0.5.0 replaced, in an entry that `recover` gives up, enrols until a server that knew of that returns, just as a revoked home is served.

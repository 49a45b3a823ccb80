# An origin that was moved during a ledger outage served nothing, and showed as well

**Found by** a model tester of the fixes to the cap. The fix of [moved_origin_restarts_with_share](moved_origin_restarts_with_share.md) brought it in.

**How it showed.** With the ledger down, `apply --stopped` exited with 0 and the origin's `/health` was ok, while every request got 503.

**Cause.** A moved origin's share is held until most schedulers and ledger replicas know of the move. Nothing reported that wait.

**Fix.** The origin is unhealthy meanwhile, with the reason. `apply` waits 15 s for a moved origin that is running, and then exits with 1.

**Cost.** The wait itself stays, since without it the old host could start again and pass the cap. So central serves less, or nothing, if an origin is moved while most of those servers are down.

**Test.** `ReshapeTest.aMovedOriginThatStillHasNoShareIsUnwellAndFailsTheApply`, seen to fail first.
The tester's script waits for the moved origin to be healthy, so it can no longer run. A copy without that wait has the same check. Nobody else has checked the copy.

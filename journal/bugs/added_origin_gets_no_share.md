# added_origin_gets_no_share

**Found by** a model tester of the operator's tools.

**How it showed.** The only origin was down, and another was added. `apply` exited with 0 and the new one was healthy, but every viewer was refused.

**Cause.** A silent origin may still be sending, so its share of the cap is held until it confirms a lower one. That is right, but only an origin that had [moved](moved_origin_gets_no_share.md) said that it was waiting.

**Fix.** Any origin without a share fails its health and `apply`. Both name the origins that hold it, and the way to replace one that is gone.

**Cost.** An added origin is unhealthy for the two or three seconds that the others take to confirm.

**Test.** `InForceTest.anAddedOriginThatIsLeftWithoutAShareIsUnwellAndFailsApply`, seen to fail first. The tester's script held on the fix.

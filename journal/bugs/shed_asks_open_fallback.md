# Players were offered the CDN while shards shed asks

**Found by** a model tester of players and boxes.

**How it showed.** The gateway answered 503 `NO_SCHEDULER`, and its steering went on listing the fallback.

**Cause.** Steering followed the gateway's idea of a shortage, which only `NO_CAPACITY` and `TOO_SLOW` start.

**Fix.** Every refusal that a storm can bring withdraws the fallback for 30 s: also shed asks, `OVER_LIMIT`, a refused live probe, and the gateway's own lack of time or room.
It is kept apart from the shortage, which also lengthens attempts. A home that is cut off is redirected as before.

**Test.** `FallbackTest.anyRefusalOfAStormWithdrawsThePathway`, seen to fail first.

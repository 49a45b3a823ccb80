# Players of a live ladder on an idle cluster did not outlive their box

**Found by** a model tester of clients and publishing. One of players had suspected it.

**How it showed.** With the cap nearly unused, the steering manifest never listed the fallback, and hls.js and Shaka stopped when their box was killed.

**Cause.** A live viewer is advised down until two relays have the upper rung, and the gateway took any such advice for a storm.

**Fix.** Live advice still brings the gateway's measures for a shortage, but only a refusal, or a fetch that outlasts a usual attempt, withdraws the fallback. Such a fetch is noticed while it still runs,
since in a shortage its refusal would come after the player had left.

**Tests.** `ChannelPlayerTest.aLiveViewerThatIsOnlyAdvisedDownKeepsTheFallback`, seen to fail first, and `SegmentsTest.aLackOfRelaysIsAnOverloadOnlyOnceAFetchIsLate`. The case and its control held.

**Cost.** In a live storm the fallback is withdrawn after one late attempt, about 4 s, and no longer at the first advice.

**Left, and [fixed later](live_advice_ignores_free_cap.md).** Such a viewer stayed on the lowest rung with the cap free. Letting `Steering.isSafe` count the origin for a known live pool,
while it has room for eight times what a film needs, passed that test and the core's top package, and left the figures of town-final, rural and live-sharp as they were, so they may never reach it. It was not kept, since perfect-storm and live-close
did not finish in the time there was, and [cold relays' roots have emptied the cap before](../relays.md#small-crowds-on-a-small-cap).

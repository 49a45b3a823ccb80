# While one origin refilled, a short stall of the other was answered with UNAVAILABLE

**Found by** a model tester of the fixes to the home.

**How it showed.** One of two origins was emptied, and the other paused for 2.5 s. Twelve requests with deadlines of 4 s were refused as `UNAVAILABLE`, some after 0.3 s.

**Cause.** A home avoids a silent origin for 30 s. It then asked the refilling one three times, and took that for the word of three.

**Fix.** While a player waits for a title on demand, a miss at the only origin that has not been silent does not count until another origin agrees, and the home tries the silent ones again.
That lasts for the first 3 s of their silence. Having a refilling origin say "busy" would not do: a home never leaves an origin that is merely full.
A first try left only the first such miss uncounted. The next ones counted again, as the silence had been forgotten.

**Tests.** `CutOffServersTest.theOnlyOriginThatHasATitleIsWaitedForThroughAStall`, seen to fail first, and `whatOneOriginLacksWhileTheOtherStaysSilent...`.

**Cost.** In those 3 s, a segment that the other lacks is refused later than 2 s. The first version waited for a dead origin too, on every request, so that each refusal took 6 s.
A model tester of recent fixes showed that as `dead_origin_slows_refusal`. An origin that refuses connections is now never waited for; `anOriginThatHasLongBeenSilentDelaysNoRefusal` was seen to fail first.

**It came back.** With that limit the case broke again, with 3 refusals in 114 requests, each after 0.3 s. A home that still avoided the stalled origin after those 3 s asked only the refilling one.
Giving the avoided origin one try for each request mended that in a unit test, but broke the 2 s beside an origin that stays silent, so it was not kept.

**Second fix.** I had thought that a refilling origin needed an answer of its own. But shards already know, and give no pass for one. So when the only origin that has not failed lacks an awaited segment, the home
asks for a new pass at once, and waits up to 0.5 s for it. That is for the stalled origin if the other is refilling. A refusal beside a silent origin comes that much later, and still within 2 s.
`TwoOriginsTest.aHomeReturnsToAnOriginThatStalledBeforeItBelievesOneThatRefills` was seen to fail first. The case then held in 3 runs of 3, and so did its control.

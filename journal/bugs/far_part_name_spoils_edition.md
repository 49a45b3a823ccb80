# One request for a part far ahead chose the rung that a home followed, for good

**Found by** a model's reading of 0.7.0.

**How it showed.** After a request for a part of segment 999999999, MPDs waited for that rung's parts, whichever was played.

**Cause.** The gateway noted the furthest segment asked for before it checked the name.

**Fix.** Only a part within two segments of the edge counts.

**Cost.** None.

**Test.** `LowLatencyDashTest.aNameFarAheadDoesNotChangeWhichRungIsFollowed`.

# A past keeper's restart spoiled every later takeover

**Found by** a model tester of the operator's tools.

**How it showed.** Four origins were upgraded from 0.4.0 under an `EVENT`, with no fault. The standby then could not claim the edition, leapt, and dropped 45 segments.

**Cause.** A claim needed all of the circle to have had an index since they started. An origin that no longer keeps the channel is sent none.

**Fix.** What matters is that some index was written after it started, since that follows whatever it may have forgotten. Each keeper notes the other origins' runs at each index, and a claim accepts those. The past keeper still has to answer and take the term.
Sending it indexes was not chosen: it would hold indexes without their segments.

**Test.** `ManyOriginsTest.aPastKeeperThatHasRestartedSpoilsClaimsOnlyUntilTheNextIndex`.

**Cost.** None.

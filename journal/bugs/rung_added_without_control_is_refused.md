# A rung that was added without control was refused for good

**Found by** a model tester of events and origins.

**How it showed.** An encoder gained a rung while control had no majority, and the publisher was then restarted. That rung's segments from the outage got `503 UNKNOWN_TITLE`, though the origin had them.

**Cause.** The new edition inherited keys on a track that the old edition's entry never got, and homes check a key against its own edition.

**Fix.** [The gate](../listing-gate.md) adds the missing tracks to an edition before it lists the successor. Sending the segments again would have needed an encoder that still has them.

**Cost.** One more command to control, only in that case.

**Tests.** `KeptRecordingTest.aRungThatControlNeverHeardOfIsInTheEditionThatHasItsSegments`.

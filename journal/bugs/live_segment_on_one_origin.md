# A live segment that one origin confirmed was lost with it

**Found by** a model that read the manual; it was then shown on real processes.

**Showed:** One origin was away while the other confirmed segments. That one then lost its disk, and the playlist listed segments that nobody had.

**Cause:** A live upload waits at most 1 s for the other origins, and the publisher forgot a segment once it was confirmed.

**Fix:** The publisher is the second copy (`SecondCopies`). It keeps each segment until two origins list it, and sends it again when none in reach does. Waiting for two origins would freeze every channel whenever one is down.

**Test:** `LiveOriginsTest.aSegmentThatOneOriginConfirmedAloneOutlivesThatOrigin`.

**Cost:** one listing a second from each origin, and up to a quarter of the publisher's heap during an outage.

**Left:** beyond that much, or once the publisher has exited, the one origin holds the only copy until another returns. The publisher warns of both.

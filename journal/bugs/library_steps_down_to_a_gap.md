# The library stepped down to a gap

**Found by** a model tester of clients and publishing.

**Showed:** Three of 12 requests for a whole top rung succeeded with one byte.

**Cause:** The lower rung's filler was a finished segment like any other.

**Fix:** A request that finds a filler on a lower rung goes on with the rung above it, and is refused if that does not come.

**Test:** `LiveGapTest`.

# A fetched segment that grew stayed cut short

**Found by** the journal, as the fifth of its wrong answers; a model tester of live channels showed it.

**Showed:** A segment that was listed half written was still served as 15,007 of its 30,014 bytes 10 s later.

**Cause:** Over HTTP only the first three and every eighth were looked at again.

**Fix:** Each is looked at when a later one or the end is listed. Local files are then all looked at, back to the 32nd newest.

**Test:** `LiveCdnTest.anySegmentThatWasListedUnfinishedIsMended`, for HLS and DASH.

**Cost:** one small range request for each segment. Two counts of requests in `LiveCdnTest` rested on the sampling, and now allow exactly that one more.

**Left:** until the next segment is listed, the first file that grows is served as it was read.

# A fetched segment that grew stayed cut short

**Found by** the journal, as the fifth of its wrong answers; a model tester of live channels showed it.

**Showed:** A segment that was listed half written was still served as 15,007 of its 30,014 bytes 10 s later.

**Cause:** Over HTTP only the first three and every eighth were looked at again.

**Fix:** Each is looked at when a later one or the end is listed. Local files are then all looked at, back to the 32nd newest.

**Test:** `LiveCdnTest.anySegmentThatWasListedUnfinishedIsMended`, for HLS and DASH.

**Cost:** one small range request for each segment. Two counts of requests in `LiveCdnTest` rested on the sampling. The MPD's limit rose by 13, for the
seven segments in eight that had no look before. The ladder's rose by 60, one for every segment, so about 7 of that is new slack. It stays, since rungs are
refreshed side by side with a patience in real time, so nothing fixes their count, though it was at most 272 of 300 in two runs.

**Left:** until the next segment is listed, the first file that grows is served as it was read.

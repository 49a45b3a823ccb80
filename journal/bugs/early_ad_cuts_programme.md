# Live DASH lost the ends and starts of periods

Also period_overlap_leaves_hole and dash_backlog_skips_end_of_period.

**Found by** model testers of live channels and of sources as they are in the field.

**Showed:** The programme's last 8 s were never published if an ad was announced early. A period whose boundary lay inside a segment began with a hole. After an outage, 18 s at a period's end were skipped. None gave a notice.

**Cause:** One mark for each representation id said how far it had been taken, across periods. Whatever a later period gave moved it past the earlier one's rest.

**Fix:** A mark for each period and representation, and one list of untaken segments for each track, over all periods. An announced ad is taken segment by segment as its time comes: see [dash.md](../dash.md#periods).

**Test:** `LivePeriodsTest`, whose seeded packager writes programmes and ads of every kind. It was written after the fix, and 55 of its 56 runs then failed on the code before it.

The one that passed is the large backlog, which an earlier fix of memory use seems to have mended: it counts unsent bytes, so the next period got no turn either.
What remained of that bug was a period's last segment that fails once. `LiveTimelineTest.aPeriodsLastSegmentThatFailsOnceIsNotPassedOverForTheNextPeriod` covers that; it was not run on the old code.

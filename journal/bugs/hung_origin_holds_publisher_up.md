# One origin's hung disk still held a publisher up for 25 s (K67, K77)

**Found by** reading, after [the](hung_origin_freezes_live.md) [earlier](hung_disk_stops_takeover.md) fixes.

| Call | Cause | Fix |
|---|---|---|
| An upload, if the other origin had failed within 5 s | It was either left to wait or taken away. Taking it away would break off every slow write while the other origin refuses everything. | It waits on, and is meanwhile offered to the other origin every 2 s |
| The questions with which `publish` checks and resumes its work | They waited for every origin, and the reads behind them were not watched | Each listing and each file's head is watched, and an origin that calls its disk stuck gets half a second |

**Cost.** While one origin is slow and the other refuses, the publisher's line carries each upload again every 2 s. Each upload takes a virtual thread.

**Left.** The first question waits 10 s, until the origin calls its disk stuck.

**Tests.** `HungOriginTest.anUploadReturnsToAnOriginThatFailedJustBeforeTheOtherHung`, which had been expected to fail, and `anUploadsChecksDoNotWaitForADiskThatHangs`. Both were seen to fail first.

## Details, as of 0.6.0

| When | `publish` |
|---|---|
| A read, listing or write at an origin has not returned in 10 s, and another's disk is well | A live publisher or [standby](../../docs/publishing.md#a-standby) takes it for one that is down, and no longer asks it what it holds. Any other gives it half a second. Until then, such a question waits for it. |

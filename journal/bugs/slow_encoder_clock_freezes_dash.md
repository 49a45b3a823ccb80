# An encoder with a slower clock froze a DASH channel

**Found by** a model tester of clients and publishing.

**Showed:** After a failover to a machine 10 minutes slow, nothing more was published, with no notice.

**Cause:** Any MPD with an earlier `publishTime` passed for a cache's old copy, without a limit.

**Fix:** Earlier-dated MPDs are believed once they have gone on changing for three segments, with no newer one between them.

**Test:** `LiveCdnTest.anEncoderWhoseClockIsBehindTheLastOnesIsFollowed`.

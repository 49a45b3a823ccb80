# Small wrong answers of a home

**Found by** model testers of players, of clients and of standards, from reading. Each test was seen to fail first, and no fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `GET http://host/film/s0.ts` got 404 | The scheme was read as a title's name | The scheme and host are passed over. `Host` is checked as before. | `GatewayTest.aRequestMayNameItsWholeUrl` |
| `/health` blamed a sound disk for ten minutes | A segment over `--cache-gb` counted as one that the disk refused | Both lower the offer, and only the disk's refusal fails the check | `DiskCacheTest.aSegmentOverTheCachesOwnLimit...` |
| A request for an unknown edition could be silent for over 7 s | Its second look-up began however long the first had taken | After 3 s it is 503 instead | `OpenTitlesTest` |
| `retryAfterMs()` had no jitter for `UNKNOWN_TITLE`, `OVER_LIMIT`, `REVOKED` or a look-up | The home makes those refusals itself, with constants | `HomeHost` adds up to a half | `RolesTest.aRefusalThatTheHomeMakesItselfIsJitteredToo` |

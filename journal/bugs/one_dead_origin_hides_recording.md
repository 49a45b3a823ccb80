# One dead origin of two hid a finished recording

**Found by** a model tester who judged records by the five promises.

**How it showed.** A home that had seen the event live kept its old playlist without an end, and `liveOrder` was refused at every try.

**Cause.** A finished channel's edge is always overdue, and one origin of two cannot vouch for it. The viewer then refuses to call any index the newest, which is right for the small side of a split.

**Fix.** The gateway fetches the newest index that shards name whenever it is newer than its own, and still counts the channel as hidden. The library takes it only if it has ended, since an application has no other way to learn that it is cut off.

**Cost.** With every origin gone and a newer index known, one reload in 5 s waits up to 2 s for a fetch to fail.

**Test.** `OpenTitleTest.theNewestIndexThatShardsNameIsFetchedThoughTooFewKeepersVouchForIt` and `LibraryTakeoverTest.aFinishedRecordingIsListedThoughOneOriginOfTwoIsDead`.

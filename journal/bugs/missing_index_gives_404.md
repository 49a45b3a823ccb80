# A live file was 404 while its index could not be had

**Found by** a model tester of the fixes to the home, by reading. The fix for [origins_down_playlist_503](origins_down_playlist_503.md) brought it in.

**How it would show.** With the origins down, a file that only a newer index lists was 404 without end. It was not shown on a cluster.

**Cause.** The old index no longer went stale, and the gateway took its silence for proof.

**Fix.** While a newer index cannot be had, a name that the old one lacks gets 503.

**Test.** `OpenTitleTest.noFileIsKnownToBeAbsentWhileANewerIndexCannotBeHad`.

**Cost.** A name that never existed gets 503 too, until an index arrives.

# `DELETE /origin/title` erased a published title for good

**Found by** a model tester of titles and origins, from reading.

**How it showed.** The route is meant for ids that control does not know. Given a published one, it deleted that too, and its tombstone kept repair and uploads from ever bringing it back to that origin.

**Cause.** It did not look at the catalogue.

**Fix.** It refuses an edition that players can find, and names `purge`.

**Test.** `OriginsTest.anOriginDeletesNoTitleThatIsListed`, seen to fail first.

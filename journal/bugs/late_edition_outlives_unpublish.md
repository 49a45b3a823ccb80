# A late server's edition outlived an `unpublish`, if its name was used again

**Found by** a model tester of fixes to servers, by reading.

**How it showed.** After a restore, `film` was unpublished and other content took its name. A server then returned with an edition that only it knew, which became playable.

**Cause.** Control [noted](late_server_undoes_unpublish.md) only that the name's listing had changed, and took the edition for a replaced one.

**Fix.** It notes a removal as such, and keeps no late edition of that name playable.

**Test.** `RecallTest.norOfOneThatHasBeenPublishedAgainSince`, seen to fail first.

**Cost.** None.

# late_server_never_finds_moved_control

**Found by** a model tester of the operator's tools.

**How it showed.** Control was restored at new addresses while the schedulers, which alone knew of a revocation, were cut off. They never rejoined.

**Cause.** Such a server rightly refuses a directory that lacks its changes, and so never learned the addresses. Control fetched those changes only when the server polled it.

**Fix.** The leader already asks after the servers that it awaits, every 5 s. It now takes in what any of them knows.

**Test.** `RecallTest.controlFetchesWhatALateServerKnowsThoughThatCannotFindIt`, seen to fail first. The tester's script held on the fix.

# After a power cut with one host dead, one `recover` left the group down

Found by a model tester of the operator's tools.

**How it showed.** Both survivors had restarted. `recover` on one exited with 0, and nothing served until it was run on the other too.

**Cause.** The word reached one replica. The other had no floor, and so took no part in elections.

**Fix.** Each wait has a random id. A replica that is told to go on with a single peer names that peer's wait in a `Waiver`, which the peer asks for and takes as its own order, in the same term.
Taking a peer's leapt term for the word would be simpler, and wrong: a replica on a disk from before an earlier `recover` would release itself.

**Test.** `LostDiskTest.oneWordReleasesBothSurvivorsOfAPowerCutButNotTheirNextStart`.

**Cost.** One more kind of call between replicas, made only while exactly one peer answers.

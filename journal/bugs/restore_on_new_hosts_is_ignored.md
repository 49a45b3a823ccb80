# A control that was restored on new hosts was never heard

Found by a model tester of the operator's tools.

**How it showed.** Control's three hosts were lost, and it was restored on new ones. No server got the `apply` or any later change, even after a
restart with the new `cluster.toml`.

**Cause.** Once a server had a directory that listed it, it looked for control only at that directory's addresses.

**Fix.** While no replica answers, a server also asks those in its own file that the directory does not list. The rest learn from that server.

**Test.** `RecallTest.aServerFindsAControlThatWasRestoredOnNewHostsByItsOwnFile`.

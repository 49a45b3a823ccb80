# `apply` and `status` passed while control did not listen on its listed port

Found by a model tester of the operator's tools. [An earlier fix](half_moved_replica_passes.md) left it.

**How it showed.** Control's `port` was changed and applied without a restart. Every check passed, and no box could enrol.

**Cause.** Control had a test of its own for `directory_needs_restart`, which compared only Raft's addresses.

**Fix.** `Restarts` has one test for every role. `control resume` does not fail for it, since on new hosts the directory lists the old ones until `apply`; it names that step.

**Test.** `ReshapeTest.controlNeedsARestartForAnotherPortForHomes`.

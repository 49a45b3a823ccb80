# After `recover`, control waited for a removed scheduler

**Found by** a model tester of the operator's tools.

**How it showed.** Control asked for a scheduler that was in no file and no directory.

**Cause.** `Recall` went by `cluster.toml` as it was when the replica started.

**Fix.** It reads the file each time.

**Test.** `RecallTest.aServerThatLeavesTheFileWhileControlRunsIsNotAwaited`.

**Cost.** None.

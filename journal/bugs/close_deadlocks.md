# `ViewerClient.close()` deadlocked with a callback that closed too

**Found by** a model tester of players and boxes.

**How it showed.** The owner and a future's callback both closed the client after one failure. Both hung for good, and the folder stayed locked.

**Cause.** `Resources.close` held its lock while `Loop.close` waited for the network thread, which was in the callback, waiting for that lock.

**Fix.** `ViewerClient.close` holds no lock while callbacks run or while it waits. Letting the second caller return at once was rejected: the owner would then find the folder still in use. A lock of the application's can close the same circle, so the wait for the network thread is bounded. That thread never touches the folder.

**Test.** `RolesTest.aViewerClosesWhileACallbackClosesItToo`, with and without a lock of the application's.

**Cost.** If a callback runs for over 2 s, `close()` returns before the thread and socket have gone.

# A live publisher exited with 1 after a good end

**Found by** a model tester of earlier suspicions.

**How it showed.** With control down, the whole channel played, and the publisher failed.

**Cause.** Every command confirmed its changes as it exited, here hours after the listing.

**Fix.** A live publisher reports on its listing as soon as it is on air, beside its work.

**Test.** `LiveExitTest`.

**Cost.** A server that lags then gives a warning, and no exit status.

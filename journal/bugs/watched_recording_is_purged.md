# A recording was purged while it was being watched

**Found by** a model tester of the clients.

**How it showed.** An event had gone on in a second edition, and its recording was then replaced. Three hours later control purged the second edition under a viewer who was still in the first part, and every request got 404.

**Cause.** Only the edition in a segment's key counted as played. The index was in the other. The reverse took the first part from a viewer of the second.

**Fix.** Control counts a replaced programme's editions as in use together, and an unfinished programme's with its neighbour's, to which it may have been joined. Having homes report the edition in the URL would have missed older homes and the library, and the reverse. Keeping all of a name's editions would never free a daily event's.

**Cost.** A replaced programme stays whole until none of it has been played for three hours. A past that was joined across two unfinished programmes in a row is still not covered.

**Tests.** `LeftoversTest.aReplacedRecordingIsInUseAsAWhole`, and the script of this name in `tools/known-issues/fixed`.

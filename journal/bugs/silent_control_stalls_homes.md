# Homes waited for control's silent hosts, though a scheduler had answered

**Found by** a model tester of the fixes to the directory. The search for a fresher source, which mended `stale_scheduler_hides_rotation`, brought it in.

**How it showed.** With control paused for over 20 s, a fifth of requests for an unknown name got 503 after 6 s, not 404. A home without a stored directory took 16 s to play, not 4.

**Cause.** A poll ended only when the whole search had, and that waits 4 s for each silent replica.

**Fix.** The search runs on a thread of its own. A poll waits half a second for it after the first answer, and polls of the scheduler that answered go on beside it.
Ending only the first poll at its first answer, as the tester suggested, would have left later look-ups waiting behind the search.

**Cost.** While a search is slow, a look-up goes by a scheduler that may be out of date, as it always did before the search existed.

**Test.** `HomeSourcesTest.aLookUpDoesNotWaitForControlsSilentHosts`, seen to fail first.

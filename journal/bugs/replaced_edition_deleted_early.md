# A replaced edition was deleted 20 s after it was replaced

**Found by** a model tester of titles and publishing.

**How it showed.** A player that had paused got 404 for its next segment.

**Cause.** The id's idle time as a draft was kept, since a look with no candidates returned before forgetting it, and then counted for the replaced edition.

**Fix.** Every look is passed to `Leftovers`, and idle time counts only towards the wait under which it began. The second also covers a draft
that is published and replaced between two looks.

**Elsewhere.** One scheduler's answer stood for its region, though only the one that a viewer asks hears of it. Now nothing goes while any
is silent, so a scheduler that is gone for good must be removed with `apply` before old editions leave the disks.

**Tests.** `LeftoversTest.nothingGoesWhileASchedulerIsSilentThoughItsNeighbourAnswers`, and `LeftoversTest.timeThatAnEditionWasIdleAsAnUploadDoesNotCountOnceItIsReplaced`, on a fake clock.

# A box at the root of an exFAT volume took itself for a copy

From a model tester's reading of the kernel. It was not run on exFAT, which the test machine lacks.

**Cause.** Linux gives that root a new time of birth at each mount, and a birth that was known counted alone.

**Fix.** A folder with the same inode and the same lock file is the same, whatever its birth. The `seal` shows files that were copied from one root to another.

**Test.** A row of `FolderMarksTest.onlyACopyIsTakenForAnotherFolder`.

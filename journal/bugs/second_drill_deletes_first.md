# A second `drill` deleted a running one's folder (K79)

**Found by** a model that read the code.

**Cause.** A drill replaces whatever an earlier one left in `--out`, and never asked whether that had ended. `sim` did the same to the record.

**Fix.** Both hold the lock that servers take on their data folders. A second run exits with 2.

**Cost.** An empty file named `lock` stays in `--out`.

**Test.** `DrillTest.aFolderThatAnotherRunIsUsingIsLeftAlone`.

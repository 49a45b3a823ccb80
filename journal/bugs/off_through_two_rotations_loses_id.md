# A home that was off through two kinds of rotation lost its id

**Found by** a model tester of earlier suspicions.

**How it showed.** After `--directory-key`, a new epoch and `--retire`, a home that had been off was told to enrol again.

**Cause.** Passes are made with the directory key, and control could not check them once that was deleted.

**Fix.** The step that retires a directory key carries it, wrapped under its successor and the master key of the day (`SealedPassKeys`). It vouches only for epochs up to that one, and cannot be opened once that master key is dropped.

| Rejected | Why |
|---|---|
| A secret of their own for passes | In the settings every server would have it. As a file it is one more to copy, back up and rotate, and passes of 0.5.0 would still be lost. |
| Passes as signatures | Homes of 0.5.0 discard a pass of another length. |
| Keeping the old key's file | Nothing would end it after a theft. |

**Test.** `ReturnPassesTest`, `KeyRotationTest.everyKeyIsRetiredWithoutLosingAHomeOrATitle`.

**Cost.** A new directory key no longer shuts its thief out by itself. A second reader found that this left no way to void passes without expiring honest receipts, so `--directory-key --stolen` seals nothing. `join.json` grows by about 150 bytes for each directory key.

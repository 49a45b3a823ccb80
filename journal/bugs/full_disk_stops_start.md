# A box did not start on a full disk

**Found by** a model tester of players and boxes.

**How it showed.** With another program writing to the full disk, every start ended with `No space left on device`.

**Cause.** The box deleted `box.json`, the other program took the block, and writing the file again threw.

**Fix.** A failure to delete or write it is a warning. The box prints the same, and needs nothing of the file itself.

**Test.** `RolesTest.aBoxStartsAndPlaysThoughOneOfItsFilesFails`, for `box.json`.

**Cost.** After such a start there is no `box.json` until the next.

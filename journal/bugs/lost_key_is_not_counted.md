# A content key that every origin had lost was not counted

**Found by** a model tester of titles and publishing.

**How it showed.** No viewer could start the title, and `status` passed.

**Cause.** The catalogue does not list keys, so an origin wanted only those that another held.

**Fix.** `Repair` reads them from the title's index, which also serves titles that are published already.

**Cost.** An origin reads each title's index once after a start, in the background.

**Test.** `OriginsTest.aKeyThatEveryOriginHasLostIsCounted`.

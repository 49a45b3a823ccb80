# After a second restore of one backup, an ordinary reconcile erased new credit

**Found by** a model tester of the fixes to restores.

**How it showed.** A backup was restored and reconciled, a box restarted and earned, and a period was closed. The same backup was restored again with `--index`, and the
box started from an old disk and earned 12 receipts. After `reconcile --paid` they were in no period and not in the balance.

**Cause.** A restored group told a starting box its highest term plus a leap, which was the same after every restore. The forgotten close remembered terms from after two
leaps, so adopting it took the box's new leases for paid ones.

**Fix.** The leap is gone. While a group takes notes it cannot know how high the terms went, and says so by answering with a blind id. The box then makes a blind start.
The ledger remembers those as a set, so no height matters. The box asks again every half hour to an hour, and its next term after the notes end is an ordinary one.
A box of an earlier release counts up from the answer, which is a blind start too; the leader's calendar keeps its starts apart. No format changed.

The first version kept a blind start that the box had made before the answer, even below it, and failed `HomeTest.aBoxLeavesItsTermForAHigherOne...`. It now leaves such a start.

A leap sized by the calendar was the other idea. It would have lost the same credit under a calendar that was set back.

**Cost.** A box that starts while the group takes notes gets a record of blind starts, 200 bytes, and the ledger remembers only 27 of its open grants, so it ends old grants
sooner. One of an earlier release stays so until it restarts.

**Tests.** `RunCreditTest.creditGivenAfterASecondRestoreOutlastsTheCloseThatFollowedTheFirst`, written first and seen to fail, and the two after it.

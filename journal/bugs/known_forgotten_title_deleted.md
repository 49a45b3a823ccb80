# Origins deleted the only copy of a title that control had forgotten

**Found by** a reading of the manual, which said so.

**How it showed.** Control was restored from a backup without the title. No server remembered it. Once the origin's clock had been moved on
by eight days, its files were gone. A first try held, since the ledger replicas still had the later directory and control took the title from them.

**Cause.** `Janitor` took control's not knowing a title as leave to delete it.

**Fix.** Only a purge deletes. Unknown titles are logged and counted in `origin_titles_unknown`. Adopting them is not possible, as the disk has no names.

**Cost.** Their disk is freed only by `DELETE /origin/title`. That includes an unknown edition of a name that is purged later.

**Test.** `OriginsTest.bytesThatControlKnowsNothingOfStayAndAreCountedUnlessTheDirectoryMayJustBeOld` replaces the test that required the deletion.

# Two restores of one backup gave a title id out twice

Known from the manual's promises; a model tester of replication showed it.

**How it showed.** One backup was restored twice, the second time with every server's directory gone. A new title took an old one's id, and a home
played the old video for it.

**Cause.** A restore skipped 65,536 ids and one for each minute of the backup's age, so two restores a minute apart were one id apart. Both also
resumed at the same version of the directory.

**Fix.** The leader works out `Skips`, and the new entry `Resume` carries them. They count from the backup's own next id, and add 32,768 ids for
each doubling of its age, in units of ten minutes. Restores of an hour-old backup, ten minutes apart, are 6,000 ids apart; of a day-old one, an hour
apart, 1,900. Homes' serials go the same way, and versions grow by the age in milliseconds. Where the age is unknown, the skip is random.
No skip takes more than a quarter of what is left; before, a calendar sixteen years ahead used up every id.

A random skip alone was the first idea. But half of all second restores would then start below the first, and publish their way into its ids.
Ids also index an array in every node, so the range cannot be wide.

**Cost.** Restoring a day-old backup skips 300,000 of the 8.4M ids, not 67,000, which is 1 MB more in each catalogue.

**Left.** Ids can still meet if, between two restores of one backup, more titles are published than that distance, and every server's directory is
lost too. Nothing in reach then knows of them. Ruling it out needs a mark of the edition in each signed manifest, which changes the wire.

No rule for skipping can rule it out: the second restore has the same backup, calendar and empty servers however many titles the first gave out. Larger skips would pass the test
and only move the limit. Holding allocation to the skip's growth would allow one title every two seconds after restoring a day-old backup, and fewer for an older one. A salt in the signed statement would work, but
homes of earlier releases could play no title that had one; it was not built. Retiring the manifest key has the same effect today, and the manual says when to.

**Tests.** `ControlStateTest.aSecondRestoreOfOneBackupStartsAboveAllThatTheFirstGaveOut` and `aWrongCalendarNeitherRepeatsIdsNorUsesThemUp`.

`aSecondRestoreStartsAboveALargeLibrary...` shows what is left, and is expected to fail.

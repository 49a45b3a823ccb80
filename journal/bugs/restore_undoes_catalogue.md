# A restore of control undid `publish`, `unpublish` and `popularity`

K18. It was known by design, and [had been narrowed](restore_cuts_off_viewers.md).

**How it showed.** After a restore, or a `recover` that lost entries, later titles stopped playing, and an unpublished one played again with its old fallback. Every server knew better.

**Cause.** Control took settings and purges back from the servers, but kept the backup's names.

**Fix.** `CatalogRecall` takes the names too, each in one step. A late server's are taken likewise, except for those that were published, unpublished or purged meanwhile. A name is unpublished only if the server has that edition as withdrawn, and not if it merely lacks it.
Replacing whole pages would be shorter, but a page can outgrow a command, and an interruption would leave a name twice or not at all.
`unpublish` now passes for a name that is unpublished already, so the old advice to run it again still works.

**Test.** `RecallTest.whatWasPublishedUnpublishedOrRankedSinceTheBackupStaysSo` and `aLateServerBringsItsCatalogueBackExceptForWhatWasChangedMeanwhile`.

**Cost.** A new kind of entry. A restore no longer serves to undo a mistaken `unpublish`.

# One unreadable file stopped an origin's repair, and it stayed healthy

**Found by** a model tester of titles and publishing.

**How it showed.** With EIO on a title's last file, five lost segments were neither counted nor fetched. They went with the other origin's disk.

**Cause.** Taking stock reads the heads of a title's end files, and passed the error on. Health told of it only if something had been counted.

**Fix.** An unreadable segment is damaged, and an unreadable file of links is missing; neither is deleted. A title whose folders cannot be listed
counts as wholly lacking, and the checks and the rereading go on to the next. Any background job that fails twice running fails `/health`.

**Tests.** `OriginStoreTest.aFileThatCannotBeReadIsDamagedAndHidesNothingOfTheRest`, `OriginHealthTest.aChoreThatKeepsFailingIsAProblemUntilItSucceeds`.

# After a restore, `apply` could not list the only origin

**Found by** a model tester of the operator's tools with several regions and origins.

**How it showed.** The backup listed an origin that had since been replaced. `apply` refused to retire it, since no listed origin had the film, and the new origin waited to be listed.

**Cause.** The check came before the change, and an origin shows its store only once it is listed.

**Fix.** If the file has running origins that are new or moved, `apply` first applies all but the retirement, says so, and waits for them to start. Replacing an origin is now also one `apply`, repeated until the new one has filled.

**Cost.** An `apply` that then refuses has made its other changes.

**Test.** `ReshapeTest.anOriginThatOnlyTheFileListsCountsBeforeAnotherIsRetired`.

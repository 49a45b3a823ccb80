# One error hid the only mirror with the files

**Found by** a model tester of clients and publishing.

**How it showed.** After one 503 from the main `BaseURL`, a channel lost 30 s of segments, and a sound package was refused with the backup's 404.

**Cause.** After a 404, `Mirrors` skipped every mirror that had failed in the last 30 s.

**Fix.** A mirror is skipped only after three failures in a row, and only on the word of one that has delivered a file. A 404 is not reported while a mirror that may have the file is failing, so the request is tried again. Always asking all would hold a live channel for a timeout at each early poll.

**Test.** `HttpSourceTest.oneFailureDoesNotHideTheOnlyMirrorThatHasTheFiles`, and `aMirrorThatIsDownIsNotWaitedForWhenTheOtherLacksAFile` for the limit.

**Cost.** A mirror that hangs is waited for three times, not once, before its first rest.

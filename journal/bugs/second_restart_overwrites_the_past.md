# A third run got the second's URIs

**Found by** a model tester of events and origins. Random broadcasts met it too.

**How it showed.** `live0.ts?hearthcast-version=1` gave the third run's bytes, in every home.

**Cause.** A new version was the newest at hand plus one. The second run's was in a page, and only the list of spent names knew it.

**Fix.** `LiveFiles.versionFor` is the one place that chooses, and always goes beyond the spent ones. A promised name keeps version 0, though that list errs towards a version.

**Cost.** None.

**Test.** `GrowingPastTest.aThirdRunGetsNoUriOfTheSecondThoughThatIsInPages`.

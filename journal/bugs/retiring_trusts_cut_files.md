# An origin was retired for copies that were cut short

**Found by** a model tester of the operator's tools with several regions and origins.

**How it showed.** Three files on the origin that stayed were empty. `apply` retired the other, and those segments were lost.

**Cause.** `OnlyCopies` compared lists of names. Only the scrub reads files, at 1.4 TB a day.

**Fix.** The origins that stay read each copy that is counted, a second at a time. What fails is marked and mended from the origin that is to go, and `apply` looks at that title once more. A publisher's count of copies had the same fault for a file that was cut behind its head, so the length is now checked there.

**Cost.** `apply` takes as long as reading one copy of what the retired origin holds, and shows its progress. Origins that stay must be upgraded first.

**Left as it was.** An origin's health, and the skip of unchanged titles in `publish --library`, still go by names until a file is read. Neither discards anything, and a look at every file's length would add a seek for each to every start.

**Test.** `OnlyCopiesTest.aFileThatIsCutShortIsNoCopy` and `norDoesAPublisherCountAFileThatIsCutBehindItsHead`.

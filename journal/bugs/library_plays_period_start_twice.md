# The library played a period's first segment twice

**Found by** a model tester of clients and publishing.

**How it showed.** `SaveTrack` saved segment 5 twice, of a film in two periods whose numbers carry on.

**Cause.** Where arithmetic counts a period's segments, one spare is looked for after its end. That was the next period's first, so the playing order had it twice. So it had a segment that a boundary falls into.

**Fix.** A rendition drops a spare that it lists properly elsewhere, and the same bytes at the same moment. An ad that is really shown twice stays.

**Test.** `TemplatesTest.aSegmentThatTwoPeriodsReachIsPlayedOnce`, seen to fail first.

**Cost.** Such a title has to be published again, which makes a new edition.

# One lost page took an event's whole past

**Found by** a model's reading, as N2, and shown by a model tester of events and origins.

**How it showed.** Both origins lost one page of a 500-segment event while its host restarted. The recording had only the new run.

**Cause.** An index with a page missing counted as no index. A plain start failed instead, at every try.

**Fix.** Both go on air, and after 30 s in which every keeper has answered they join [what is left](../salvage.md).

**Cost.** The page's segments are gaps, or a hole in an MPD. Watchers reload, as for any past that could not be read.

**Tests.** `KeptRecordingTest.aPageThatNobodyHasCostsOnlyItsOwnSegments` and `SalvageTest`.

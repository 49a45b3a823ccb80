# A listed part got 404 after a pause (N11)

**Found by** the recorder of clients under faults, and traced by a model tester of the gateway and parts.

**How it showed.** A player that paused for six segments, or was 15 s behind, asked for a listed part while it was slow to come.

**Cause.** An index stated only four segments' parts, so a gateway that skipped indexes had no cuts. It compared the segment with the lowest rung's parts, and any failure became 404.

**Fix.** The index records two minutes of parts, and 404 needs proof. See [the design](../answering-listed-urls.md).

**Cost.** About 4 kB a track in each index, before packing and deltas.

**Test.** `PublishedPartsTest.andAnyPartOfTheLastTwoMinutesEvenAfterTheEnd` and the two beside it. Two tests of `LowLatencyHlsTest` expected 404 for a hint from an index without records, which proves nothing: one now expects 503, and the other's index has the record.

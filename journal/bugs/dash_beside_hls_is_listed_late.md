# Beside HLS, a low-latency MPD listed each segment after it was due

**Found by** a model tester of parts and the library.

**How it showed.** It suggested 2.75 s, and listed each segment 4.2 s after its start.

**Cause.** Once the playlist had taken a segment, `PartSeries.wholeBytes` added up parts that had been cleared. The MPD did not know that the file was whole, and waited for the next.

**Fix.** The length is kept.

**Cost.** None.

**Test.** `PartSeriesTest.aSegmentsLengthIsStillKnownToTheManifestThatTakesItSecond`.

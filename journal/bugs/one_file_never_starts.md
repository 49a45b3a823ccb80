# A title in one file never started on a slow line

**Found by** a model tester of players and boxes.

**How it showed.** ffmpeg got no byte of 48 kbps audio on a line of 1 Mbps.

**Cause.** `FileSender` verified 4 MiB before the first byte, and the gateway forgot the first segments before the last had come. Each retry began again.

**Fix.** No further segment of that lead is begun after 2 s.

**Test.** `GatewayLimitsTest.aLongRangeStartsOnceItsFirstSegmentsHaveTakenLong`.

**Cost.** On a slow line, a range of several segments whose supply then ends is cut short where it used to be refused.

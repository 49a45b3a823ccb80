# After an outage, rungs were numbered a window apart

**Found by** a model tester of clients' records.

**How it showed.** A publisher returned after 14 s, on a window of 12 s. One number then gave `lo/s31` and `hi/s24`, and the channel could no longer downgrade.

**Cause.** The first rung fixed the ladder's numbering. One that reached a segment further back would have needed a used number, so it began after the others' newest.

**Fix.** Such a rung keeps the ladder's numbering. Its segments whose numbers are used go on the asset track, so its playlist loses nothing. A skip of up to 320 numbers is filled, since another rung may still list them, and a rung that returns fills up to 1,024. Filling up to an adopted numbering was tried, and gave a standby on another encoder 40 needless fillers.
Fetched rungs could also part at the very start, if the second asked before the first had placed anything.

**Test.** `SuccessionTest.rungsStayInStepThroughAnOutage`.

**Cost.** The viewer library sees more gaps after an outage, and misses the segments that were put aside.

**Not fixed.** A rung that was away for over 1,024 segments stays apart.

# Low-latency DASH was signed before it was finished (K29)

**Found by** a model tester of the sources.

**How it showed.** With Shaka Packager's low-latency mode and no fault, a player at the edge got 11 of 14 segments with 5 to 88% of their bytes.

**Cause.** Such a file is a row of whole fragments at any moment. An MPD's segments were never measured, and a file counted as finished once the clock listed the next, though the packager ran 2.5 s behind its own start time.

**Fix.** `Fragments` adds up an MP4's samples, in HLS too, and a file that lacks even one is waited for. Where the clock lists segments, only the next one's file shows that the packager has gone on.
If the MPD has `availabilityTimeComplete="false"`, or the file has been seen to grow, it waits for that whatever its length, or until it has stood still for a segment's time.

**Rejected.** The length alone would add no delay. But a template's duration is nominal: sound has 93 frames in one segment and 94 in the next.

**Test.** `GrowingFilesTest.aSegmentThatOnlyTheClockListsIsWaitedForHoweverLateItsPackagerIs` and `anMp4IsWaitedForBetweenAnyTwoFragments`. Eight of their nine rows were seen to fail first.

**Cost.** A low-latency MPD without a timeline is published up to one segment later, so players are told to keep four behind. An MP4 that really is shorter than it is listed waits for the next, unless its packager writes each as one fragment; the first version held those too. A fetched map may be read once more.

**Beside it.** What a rung's file had gained was left off its track if the next segment was a later range of a file. It now takes a sequence number of its own, which puts that rung out of step with the others (`LiveFilesTest`).

# A first segment on a thin line leaves its boxes for the origin (K121)

**Open. Found by** `tools/homes/run first-on-thin`; see [the first segment](../first-segment.md).

**How it shows.** On a stage, five boxes fill a line that needs 3.4 s for a first segment. The viewer asks the origin for the same chunks, in up to 20 ranges at once, and the request is refused after 4 s.

**Cause.** A range is judged after 0.12 s, and the line is known only after two readings. Until then all five boxes look slow, and the segment is late enough for the origin. Its ranges then share the line, and look slow in turn.

**A wrong guess.** A shaper's burst was blamed. It happens on a perfectly even line too.

**A try that failed.** The segment stayed with three or more boxes while their speeds together would do. That was run on four lines from 4.5 to 5.6 Mbps, in three patterns of bursts.
Only the fastest line was spared the origin, and four of the twelve were still refused: one low reading is enough. A margin on that would refuse starts whose boxes really are slow.

**Test.** `ThinLineTest.aFirstSegmentStaysWithBoxesThatFillTheLine`, which is expected to fail.

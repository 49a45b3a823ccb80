# A new edition took the automatic representation out of a running period

**Found by** a model tester of the gateway and parts.

**How it showed.** For a second or two after a publisher was replaced, the MPD lacked `1-auto`.

**Cause.** The gateway remembered by edition which tracks had had a choice, and a successor's first index has compared no segments.

**Fix.** The index says so, in a note that publishers pass on (`MixedTracks`). That also holds through a box's restart.

**Cost.** A few bytes in each index. A publisher of 0.7.0 writes no note, so the gateway [remembers too](old_publisher_loses_auto_representation.md).

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered".

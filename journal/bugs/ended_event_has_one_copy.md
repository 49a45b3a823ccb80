# An event that ended while one origin was down had one copy

**Found by** a model tester who tried the suspicions on record.

**How it showed.** The publisher warned and exited with 0. The other origin then lost its disk, and the event with it.

**Cause.** `SecondCopies.close` looked once more and let the segments go. It did so earlier too, past a quarter of the heap.

**Fix.** A segment that is still alone at the first look goes to a `Spool` in the cluster's folder. After the end the publisher waits until all that the last index lists has two copies, including what an earlier publisher sent. After two minutes without progress it exits with 1. The next run for that name first sends what is in the spool. See [the design](../inventory.md), which has the costs.

**What is left.** A publisher that is replaced exits at once, and leaves the waiting to its successor. One that cannot write to its cluster folder keeps only a quarter of its heap, but still exits with 1.

**Test.** `SecondCopiesTest`. Its first version expected two segments to be short, and there were three: a copy on an origin that is down does not count, since that disk may be the reason.

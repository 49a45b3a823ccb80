# The moments before a leap were lost while a whole past was awaited

**Found by** a model that fixed the case of two leaps, and left this as an expected failure.

**How it showed.** A programme began without its past, whose origins were away. Its next publisher leapt from an old index, since a keeper was away too. When all returned, the recording lacked what only that keeper had.

**Cause.** An index could await one edition, and the whole past was worth more.

**Fix.** A second note has the leap's edition, to be joined afterwards. By then the programme begins with the whole past and that edition does not, so `Reunion` first joins the past to it too, in memory. The seam is then found as ever, after what both begin with.

**Not chosen.** Joining the later one first needs no second note, but a site that is lost for good would keep a whole past from viewers.

**Cost.** The last moments wait for the whole past, or for the word that it is lost. A publisher of 0.7.0 that takes over drops the new note.

**Test.** `KeptRecordingTest.andThoseBeforeALeapWhileAWholePastIsAwaited`, in HLS and DASH and for each order of return. It now requires every moment once, in order.

# A long event's recording lacked its start (K4)

**Found** by reading. It was the stated cost of [bounding a live index](event_index_grows.md).

**How it showed.** Past 50,000 segments in all rungs, or 25,000 in an MPD, the window slid, and the recording kept only that window. The publisher said so once, hours before the end.

**Cause.** The bound of a running index also held for the recording, which is read once and never changes. `Remake` was not asked, and would have slid too.

**Fix.** The index notes a full window, also for successors. After the end `Remake` sends all that the encoder lists, with no bound on the count. It gives up, with a last notice, once the index passes the 7 MiB
that a box with 1 GB can unpack: such a box would play nothing of the whole, where it can play the newest part.

**Not chosen,** by argument. Raising the running bound: a box holds a running index twice while it applies a delta, and the publisher packs it again for each segment. An index in pages: a new format for every home.

**Tests.** `FullWindowTest.itsRecordingHasItsStart`, `soHasAnMpds` and `theRecordingStaysIfSmallBoxesCouldNotPlayAllOfIt` were seen to fail first. They reach the bound with 250 renditions; no event of that length was run on real processes.

**Cost.** Such an event is uploaded a second time before its publisher exits. One that is too large is uploaded up to the bound in vain, and if it has leapt it no longer gets its newest 50,000 segments back.

**Left.** The running event; a recording past that size; an encoder that no longer lists the start.

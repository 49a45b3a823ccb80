# dash.js freezes after an outage longer than the window

**Open.**

**Found by** a model tester of the fixes to live channels. It is not new: the publisher did the same before them.

**Showed:** Shaka Packager, with a window of 20 s, was down for 40 s. dash.js never played again. Shaka Player went on.

**Cause:** In part, the period that it was in slid out at once, so it never learned of its end.

**Failed try:** that period now stays until the next one starts, at the publisher and at the gateway. dash.js still froze, in three runs of three.
With the encoder alone down, it went from 28 s to 53 s, the start of the window, which lies in the hole before the next period at 71 s, and stayed there.

Two more tries were undone. With a window deep enough to hold the old period's end, dash.js stayed at that end instead (two runs of two).
Giving that period a `duration` as well changed nothing (one run). dash.js was not traced, and was not tried on such a hole straight from a web server.

**Test:** `tools/known-issues/cases/long_outage_freezes_dashjs.py`, which is expected to fail.

# An event lost its start when its encoder restarted at the next number

**Found by** a model tester of events and origins.

**How it showed.** After `ffmpeg -start_number`, the recording had 5 segments and lacked the 13 that had played.

**Cause.** A listing that began at the next number always counted as the same run, and the window then slid to it.

**Fix.** Such a listing is a restart if the playlist is an event's, if it is at most half as long as the last, or if its timestamps do not go on. `LiveWindow.room` drops nothing of an event in any case. See [one seam](../one-seam.md).

**Cost.** An outage of exactly one window, before a playlist that began at 0 has first slid, gives a needless discontinuity.

**Test.** `GrowingPastTest.itOutlastsARestart`, and `aWindowThatSlidesGoesOnSliding` for the other side.

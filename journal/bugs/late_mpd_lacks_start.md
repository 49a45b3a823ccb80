# An MPD that was joined late lacked its start for good (K5)

**Found** by reading. The manual stated it as a limit.

**Cause.** The edge must not wait for hours of video, so a publisher begins with the newest 40 s. HLS lists the rest at once and reads it later; an MPD lists only what is published.

**A failed try.** The plan was to read the past from the newest, and let the timeline grow backwards. It was tried on players first, from a scripted web server, once each for 28 s.
ffmpeg played on. VLC stood still from the first such update: 93 frames, against 269 with a start that stayed. GStreamer played neither.

**Fix.** The index notes where the publisher began, until the window has passed that. After the end the event is [sent again whole](leap_cuts_recording.md).

**Test.** `LongPastTest.anMpdsRecordingHasWhatCameBeforeItsPublisher`, seen to fail first.

**Cost.** A second upload of such an event.

**Left.** The running MPD, which would have to promise unread segments as a playlist does. Its test is expected to fail.

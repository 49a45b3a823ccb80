# A short outage ended an event whose MPD stated its length

**Found by** a model tester of sources.

**How it showed.** An MPD gave a length of one hour and no update period. Its source was down for 25 s in the first minute, and the publisher ended the channel and exited with 0.

**Cause.** `Mpd.isEnded` took a stated end for a reached one, so only the flow of segments held the end back.

**Fix.** `Mpd.endMs` says where the timeline ends, and `LiveEdge.isOver` whether the present has got there. A source that is down at that moment is waited for while its window may still hold the last segments.

**Test.** `MpdTimeTest.anEventEndsWhereItSaysAndNoSooner`, seen to fail first. It plays one event in eight ways, with an outage in each.

**Cost.** If a source dies for good just before its stated end, players get the end one window later, or an hour later if it names no depth.

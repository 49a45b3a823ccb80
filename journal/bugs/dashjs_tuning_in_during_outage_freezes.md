# dash.js that tunes in during an outage stayed frozen after it (K105)

**Found by** a model tester of the fixes. It is older than [the fix for those who were watching](long_outage_freezes_dashjs.md).

**How it shows.** A live encoder with a window of 20 s is down, and a viewer tunes in 30 s into that. When the channel is back, dash.js plays nothing until it is reloaded. Shaka Player goes on after about 40 s.
One that tunes in while a channel's end is held back may stand at that end, with no picture and no `ended` event.

**Cause.** By reading, at an idle home `Standstill` counts from the first request, so the player gets the shallow window and sets its clock back for good. Where another player was watching it got the deep window and froze too. It starts three segments before the period's end, which `Standstill` had put three past the media, so it sought to where nothing was.

**Fix.** In a standstill the suggested delay grows by as much as the period, so a newcomer plays the last segments and waits where the others do. For a page, a gateway that has not seen the MPD change goes by the date on which the index was written.
That is the publisher's date and not the encoder's, whose clock may lag. If the box's calendar is far ahead, only its first MPD is taken for a standstill.

**Tests.** `ShownMpdTest.aPlayerThatTunesInDuringAnOutageStartsOnTheLastSegmentsOfADeepWindow` and `aBoxWhoseCalendarIsAheadDoubtsOnlyTheFirstMpd`. The case held, in one run.

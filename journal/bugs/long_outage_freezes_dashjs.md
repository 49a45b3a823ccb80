# dash.js froze after an outage longer than the window

**Found by** a model tester of the fixes to live channels. It was not new: the publisher did the same before them.

**How it showed.** Shaka Packager, with a window of 20 s, was down for 40 s. dash.js never played again. Shaka Player went on.

**Cause.** Two things in dash.js 5.2.1, read in its source:

- When the window starts after every listed segment, `TimelineConverter` falls back on the timeline, and sets its clock back by the difference. Nothing sets it forward again. So after the outage every listed segment seems to lie in the future. The harm is done during the outage, which is why no change to the MPD that followed it helped.
- A stalled player that the window has passed seeks to the window's start. A period without a duration lasts until the next, so that is in the hole, and the seek never ends.

**Fix.** The gateway, which still answers when the publisher is down, watches each MPD (`Standstill`). Once it has stood still for half its window, the window becomes a day deep, and the last period gets an end three segments past its media.
When the channel goes on, the window is as published, and a period before a hole ends a quarter of a segment before its media. dash.js, which stands past that end, changes period and seeks to the new one.

**Failed tries.**

- Keeping the old period listed until the next one starts, which is still needed. Then also a deep window on the channel's return, and a `duration` with it. dash.js froze in six runs of six.
- A deep window during the outage and a `duration` after it froze in one run of twelve. dash.js reads the new depth a moment before it reads the new periods, and by reading, a tick of its clock in between sets that clock back. An end on the last period rules that out.
- Keeping the window deep for three more updates let dash.js load the next period first. It then waited out the hole in real time, as long again as the outage.
- Ending the period exactly with its media held in 21 runs of an experiment, and in one of two runs of the case. By reading, the other lost a race: dash.js seeks only while it counts as stalled, which it stops doing once it has loaded the next period.

**Tests.** `ShownMpdTest.theWindowStaysDeepThroughAnOutage...`, written with the fix. The 21 runs had dash.js and Shaka Player 5.3.8 in Chromium, windows of 12 to 30 s and outages of 2 to 40 s.
The final form ran the case once, and it held. In four more channels, three of them with dash.js's clock slowed so that it would lose that race, its log shows the seek and the new period's segments. Shaka Player was not judged on it.
That test was later seen to fail with `Standstill` bypassed (as did `aPeriodThatGoesOnAfterAnOutage...`), and without each of the deep window, the end before a hole and the quarter of a segment.

**Cost.** The gateway parses the MPD at each update while a hole is listed. No other player was tried. After a hole of under half the window, dash.js still waits for as long as it lasts.

**Left.** [A player that tunes in during the outage](dashjs_tuning_in_during_outage_freezes.md), and by reading one whose box restarts in it.

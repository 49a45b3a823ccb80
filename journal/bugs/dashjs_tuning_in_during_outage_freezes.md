# dash.js that tunes in during an outage stays frozen after it (K105)

**Fixed,** unless the publisher or a scheduler has just restarted.

**Found by** a model tester of the fixes. It is older than [the fix for those who were watching](long_outage_freezes_dashjs.md).

**How it shows.** A live encoder with a window of 20 s is down, and a viewer tunes in 30 s into that. When the channel is back, dash.js plays nothing until it is reloaded. Shaka Player goes on after about 40 s.
One that tunes in while a channel's end is held back may stand at that end, with no picture and no `ended` event.

**Cause.** By reading, at an idle home `Standstill` counts from the first request, so the player gets the shallow window and sets its clock back for good. Where another player was watching it got the deep window and froze too. It starts three segments before the period's end, which `Standstill` had put three past the media, so it sought to where nothing was.

**Changed.** In a standstill the suggested delay grows by as much as the period, so a newcomer plays the last segments and waits where the others do (`ShownMpdTest.aPlayerThatTunesInDuringAnOutage...`).

**Tried, and undone.** A gateway that had not seen the MPD change went by the date on which the index was written. The case then held. But a model tester showed that with the box's calendar 15 s ahead, dash.js ended and Shaka Player froze on a healthy channel.
I had taken one wrong first MPD for harmless. `ChannelPlayerTest.aBoxWhoseCalendarIsAheadSeesNoOutage` guards against that. The age of the edge, which schedulers know without a calendar, does not have that fault.

**Fix.** A gateway whose players have not been watching dates the standstill by that age. The case then held, and so did a tester's with calendars two hours off.
That tester showed the age lost where a delta led to the whole index; `IndexNews` now keeps the older of the two.

**Left.** A restarted scheduler dates the edge anew, and a restarted publisher writes a new index. For half a window the channel then seems to run.

**Cost.** One more hop to the network thread for each index.

**Test.** `tools/known-issues/cases/dashjs_tuning_in_during_outage_freezes.py` restarts the publisher, and is expected to fail. At first it held: it gave the publisher 3 s to start and only then started a browser, and so could miss the half window on a busy machine.
Now the page is loaded beforehand, and tunes in once the publisher is on air. It played 0 s of 15, and its control held, in one run each.

The fix has `ChannelPlayerTest.aHomesFirstPlayerGetsTheDeepWindow...` and `OpenTitleTest`.
Those and `ShownMpdTest`'s failed when the old faults were planted: an age that `Standstill` ignores, one lost at a delta or overwritten by the whole index's, and a delay that does not grow.
They get the age from a stand-in, so no test saw it come from a scheduler. `SignsTest.aHomeThatTunesInLearns...` and `RolesTest.aBoxKnowsHowOld...` now do, and fail if `Asker` or `LocalFirst` drops it.

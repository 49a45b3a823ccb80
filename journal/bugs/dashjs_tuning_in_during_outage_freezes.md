# dash.js that tunes in during an outage stays frozen after it

**Open.**

**Found by** a model tester of the fixes. It is older than [the fix for those who were watching](long_outage_freezes_dashjs.md).

**How it shows.** A live encoder with a window of 20 s is down, and a viewer tunes in 30 s into that. When the channel is back, dash.js plays nothing until it is reloaded. Shaka Player goes on after about 40 s.
One that tunes in while a channel's end is held back may stand at that end, with no picture and no `ended` event.

**Cause.** By reading, at an idle home `Standstill` counts from the first request, so the player gets the shallow window and sets its clock back for good. Where another player was watching it got the deep window and froze too; why was not found.

**Not tried yet.** Have the gateway compare the MPD's end with its calendar. That would also hit encoders whose clocks lag, and which dash.js plays only by setting its clock back.

**Test.** `tools/known-issues/cases/dashjs_tuning_in_during_outage_freezes.py`, which is expected to fail.

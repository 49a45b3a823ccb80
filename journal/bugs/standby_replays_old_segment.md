# A standby aired its dead encoder's last segment

**Found by** a model tester of live channels.

**Showed:** At a restart of the main encoder, players got a segment that was 40 s old.

**Cause:** After adopting a channel, a standby took its encoder's newest listed segment, however old.

**Fix:** It takes nothing unless that continues the last published segment by content, or it has seen a segment appear since the channel last moved. Seeing alone would lose the last segments when a publisher dies near the end. The sightings are kept outside the stream, which each adoption makes anew.

**Test:** `StandbyTest.aSpareEncoderThatDiedEarlierGivesPlayersNothing` and `twoEncodersThatEndTogetherShowTheirLastMomentOnce`.

**Cost:** a standby with its own encoder that starts beside a frozen channel waits for one more segment.

# Times that DASH players had named other segments

**Found by** the journal's entry on takeovers, and shown by a model tester of live channels.

**Showed:** Origins crashed in turn, and a standby on another encoder adopted an old index. Its new period began at a time that players had passed.

**Cause:** A publisher cannot know how far each home has seen, and the gateway kept order only for HLS.

**Fix:** `ShownMpd` keeps a gateway's timeline through editions. A period that shares no segment with what was shown starts where that ended at the earliest, under a new id. The start time stays, also when a channel is published anew.
Having the standby begin at its newest segment was set aside: it puts a hole in every takeover, and does nothing for a healed cut.

**Test:** `ShownMpdTest`, and `LiveTimelineTest.aGatewaysPlayersKeepTheirTimeline...`, of which the second was seen to fail on the code before the fix.

**Wrong first:** dash.js froze at the seam when the period that it was in vanished, since it learns of a period's end only from the next one's start. That period now stays for 30 s, with URIs of its own edition.

**Left:** this is in memory only. A gateway that restarts sends the MPD as published, and its players may have to reload.

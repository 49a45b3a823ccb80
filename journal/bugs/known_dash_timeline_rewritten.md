# Times that DASH players had named other segments

**Found by** the journal's entry on takeovers, and shown by a model tester of live channels.

**Showed:** Origins crashed in turn, and a standby on another encoder adopted an old index. Its new period began at a time that players had passed.

**Cause:** A publisher cannot know how far each home has seen, and the gateway kept order only for HLS.

**Fix:** `ShownMpd` keeps a gateway's timeline through editions. A period that shares no segment with what was shown starts where that ended at the earliest, under a new id. The start time stays, also when a channel is published anew.
Having the standby begin at its newest segment was set aside: it puts a hole in every takeover, and does nothing for a healed cut.

**Test:** `ShownMpdTest`, and `LiveTimelineTest.aGatewaysPlayersKeepTheirTimeline...`, of which the second was seen to fail on the code before the fix.

**Wrong first:** dash.js froze at the seam when the period that it was in vanished, since it learns of a period's end only from the next one's start. That period now stays for 30 s, with URIs of its own edition.

A model tester of these fixes then found two more. The shift was only in memory, so a box's restart moved the timeline of players that had tuned in later, which had worked before
(gateway_restart_moves_dash_timeline). It is now in the numbering file. And after an outage of 40 s the period that dash.js was in had slid out at once, at the publisher and at the gateway
([long_outage_freezes_dashjs](long_outage_freezes_dashjs.md), since fixed). A period now lasts until the next starts. `ShownMpdTest` and `LiveTimelineTest.afterALongOutage...` cover both; they were not run on the code before.

**Left:** a gateway that is [down while the edition changes](new_edition_while_box_is_down.md), and then cannot get the earlier index within 2 s, sends the new MPD as published. Its players may have to reload.

# Verdicts: the gateway and the library

The runs beside nginx were one each, on a loaded machine, with hls.js 1.7.5, Shaka Player 5.3.8, dash.js 5.2.1 and ffmpeg 5.1.

| Id | Verdict | Evidence |
|---|---|---|
| K22 | Impossible | A paused player sends nothing, and so cannot be told from one that has left. Any bound on keeping a replaced edition fails a longer pause, and none fills the disks. [Entry](../bugs/paused_viewer_loses_edition.md) |
| K26 | A kept `Title`: fixed. An unheard server's live number: not reached. | `GivenIdsTest`. [Entry](../bugs/kept_title_gives_other_bytes.md) |
| K31 | Fixed, for all three triggers | `ChannelPlayerTest`, `ReloadersTest`. [Entry](../bugs/player_led_into_next_programme.md) |
| K34 | A choosing query: fixed. Unverified or changed bytes: impossible. | [Entry](../bugs/fallback_drops_choosing_query.md). A redirected player's bytes never pass the box, and one that is cut off can get neither their hashes nor word of a new edition. |
| K37 | Two initialisations and a second map: fixed. An order that the old index never stored: not reached. | `StretchesTest`. [Entry](../bugs/earlier_title_has_first_initialization.md) |
| K38 | Fixed, for what is published from now on | `RandomLaddersTest`. [Entry](../bugs/unsampled_rungs_are_mixed.md) |
| K43 | Long thumbnails, and an old MPD for a returning viewer: fixed | `ShownMpdTest`. [Entry](../bugs/standstill_misjudges_an_mpd.md) |
| K80 | Impossible | HTTP cannot refuse after the head, and short ranges cut every healthy play in ffmpeg. Its case stays. [Entry](../bugs/long_range_is_dropped.md) |
| K81 | Impossible beyond the margin, as K135 | Its case held in one run, at a load of 481: the longest of 192 silences was 5.1 s. Nothing was changed for it, so it stays. [Entry](../bugs/starved_box_answers_late.md) |
| K82 | Fixed | `RolesTest.aRequestEndsThoughTheNetworkThreadIsBusy`. [Entry](../bugs/first_fetch_is_late.md) |
| K83 | Fixed where the network thread was busy; otherwise not cleared | The same test. At a load of over 400, 22 of 283 fetches of 10 to 70 ms ended late, by 4.5 ms at most. Two were later than a sleeping thread beside them was held up. |
| K91 | One cause fixed; still open | `CatchUpOutageTest`. On real processes the fallback was withdrawn 1 s after `set` returned, and still took one request. [Entry](../bugs/fallback_is_offered_in_a_shortage.md) |
| K105 | Tuning in, or a restart, during an outage: open. A box that is away for a window: not a bug in this run. | A fix [was undone](../bugs/dashjs_tuning_in_during_outage_freezes.md). With its box paused for 22 s while the encoder restarted, dash.js played on. |
| K106 | Not reached | A script for it could not run. |
| K107 | A new edition: fixed. A new period: not a bug. An outage longer than the window: open, with no test. | `HandoverTest.anMpdsFirstTemplateGoesOnLeadingToItsProgrammesSegmentsAndToNoOthers`. After an encoder's restart, mpv showed nothing for 50 s, from nginx too. [One cause](../bugs/live_dash_misses_fallback.md) of the last is gone, but mpv still stood after its publisher was paused for 28 s of a 20 s window. |
| K108 | Not a bug | After about 4.6 s of refused connections, hls.js, dash.js and mpv all stopped, from nginx too. A takeover before the restart was not run. |
| K109 | A restart across the end, and ffmpeg: fixed. `dashsink`: not a bug in this run. | `ChannelPlayerTest`. [Entry](../bugs/live_dash_does_not_end.md). A `dashsink` channel ended, and its publisher exited with 0. |
| K110 | Four gaps: not a bug. A segment out of reach: not reached. | Shaka Player showed 65 of 200 pictures across 8 s of gaps, and 66 from nginx, and then played on. |
| K111 | Dated HLS after a restart: not a bug. The rest: not reached. | Shaka Player showed 172 of 200 pictures across ffmpeg's restart, and 150 from nginx. |
| K112 | Reproduced; no fix was tried | Two hls.js under a cap of 4 Mbps lost 6 and 8 s of 45, and none from nginx on a line of that rate. |
| K113 | A segment of over 20 s: fixed. Stalls from boxes: not reached. | `GatewayTest`. [Entry](../bugs/slow_segment_stops_vlc.md) |
| K114 | Not a bug in these runs. GStreamer from boxes: not reached. | `playbin` and `playbin3` showed all 80 pictures of 1 s segments from the origin. ffmpeg showed all 700 of live DASH. hls.js on `append_list` and dash.js each showed 100 of 100. With `data:` keys and byte ranges, ffmpeg showed one segment, and none from nginx. |
| K135 | Impossible | A process that is not run cannot answer, and for any margin it can be stopped for longer. |

| The gateway tester's lead | Verdict |
|---|---|
| A new box gives an automatic stream its lowest rung | Reproduced at a load of about 500, for 22 s of 60; no fix was tried |
| The second URL names a file that the fallback lacks | [Fixed](../bugs/fallback_is_offered_in_a_shortage.md) |
| Variants in other languages are mixed; sound is not compared | [Fixed](../bugs/unsampled_rungs_are_mixed.md) |
| CMCD is taken for a token | [Fixed](../bugs/cmcd_is_taken_for_a_token.md) |
| ffmpeg gets 404 after a redirect to an MPD | Not a bug: it does behind a plain server's redirect too. |
| A segment that has left gets the oldest map | [Fixed](../bugs/automatic_stream_mixes_the_past.md) |
| `SaveTrack` saves ciphertext | Not changed. The library gives the published bytes, as its manual now says. |

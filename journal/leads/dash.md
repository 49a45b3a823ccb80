# Leads on live channels

| Lead | Verdict |
|---|---|
| A live DASH channel never ends in real players | Fixed: [dash_end_cut_short](../bugs/dash_end_cut_short.md). dash.js 5.2.1 and Shaka 5.3.8 end. |
| dash.js stutters after a plain `--live` restart | Fixed: [known_dash_timeline_rewritten](../bugs/known_dash_timeline_rewritten.md). Tried with the encoder restarted too. |
| Live DASH never reads an initialisation segment again | Fixed: it is read after a pause, and other bytes start a new period. `LiveTimelineTest.anEncoderThatRestartsOnTheSameTimeline...` |
| One 503 at a publisher's start makes a gap | Fixed: a failure that may pass gets half a segment. `LiveTimelineTest.oneFailedRequestAtTheStartLeavesNoGap` |
| A DASH packager that lags counts as restarted | Fixed: an MPD that ends on a segment that players have, with the same bytes, is an old copy. `LiveTimelineTest.aMirrorThatLagsIsNoRestart` |
| The frozen alarm keeps the segment length of the start | Fixed: segments half as long again are listed anew. `LiveTimelineTest.segmentsThatGetLongerAreListedAsSuch` |
| One long DASH segment sets the delay for good | Fixed: it counts for four minutes at most. `LiveTimelineTest.oneLongSegmentDoesNotSetTheDelayForGood` |
| Live thumbnails are served as `video/mp4` | Fixed. `LiveTimelineTest.thumbnailsKeepTheirType...` No player was tried on their timeline. |
| `S@n` is ignored | Fixed. `LiveTimelineTest.aRunThatStatesItsNumberIsFetchedByIt` |
| A period that never opens blocks the next | Fixed: [old_ad_files_left_out](../bugs/old_ad_files_left_out.md) |
| A new edition with higher numbers gets no discontinuity | Fixed: [new_edition_has_no_discontinuity](../bugs/new_edition_has_no_discontinuity.md) |
| A spliced window forgets its map's key, or keeps an old format's | Fixed: [restart_forgets_key_of_map](../bugs/restart_forgets_key_of_map.md) |
| A top playlist that hangs holds up its round | Fixed: [hung_backup_stalls_primary](../bugs/hung_backup_stalls_primary.md) |
| An `EVENT` index grows without bound | Fixed: [event_index_grows](../bugs/event_index_grows.md) |
| A takeover took 12.5 s | A call to a leader that was cut off took 6 s. `ControlClient` now leaves it once another leads (`ControlClientTest`). The takeover was not timed again. |
| A replaced live event gets a pause of 5 minutes | Fixed, by reading: every replaced edition now gets the longest pause. |
| A frozen audio rendition never pages | Fixed earlier: `LiveFieldTest.separateAudioIsWatchedLikeARung` |
| A spliced window loses unknown header tags | Not so in `LiveFieldTest.aLongWindowKeepsItsDateAndTheCuesAtItsHead`, for `EXT-X-IMAGES-ONLY`. Other tags were not tried. |
| A crash on a window of gaps | Does not happen: `LiveChangesTest.aWindowOfGapsThatIsThenReadEmptyEndsNothing` |
| The library may step down to a gap | Fixed earlier: [library_steps_down_to_a_gap](../bugs/library_steps_down_to_a_gap.md) |
| An origin added later is never trimmed | By reading, a publisher now follows the list of origins. Not tried. |
| A channel without a publisher loses inherited segments | Fixed earlier, by reading: origins report the editions that a live index needs (`Inheritance`), with or without a publisher. |
| An unpublished channel can come back | Fixed: [unpublished_channel_returns](../bugs/unpublished_channel_returns.md), but for two commands that are in the log at once |
| A clocked MPD freezes if the clocks differ by more than its depth | Not tried. `UTCTiming` is still ignored. |
| An expired name answers with the next run's bytes | Fixed: [expired_name_gives_next_runs_bytes](../bugs/expired_name_gives_next_runs_bytes.md) |
| A single playlist that becomes a top playlist freezes | Fixed: [lone_playlist_becomes_ladder](../bugs/lone_playlist_becomes_ladder.md) |
| The wait for the manifest needs its folder | Fixed: [live_folder_not_waited_for](../bugs/live_folder_not_waited_for.md) |
| A source's steering server can lead players astray | Not tried. |
| A timeline that counts from 1970 ends as a static MPD of 57 years | Fixed: [ended_epoch_timeline_hangs_dashjs](../bugs/ended_epoch_timeline_hangs_dashjs.md) |
| A fractional `duration` is cut to a whole number | Fixed: [fractional_duration_cut](../bugs/fractional_duration_cut.md) |
| With ffmpeg, a playlist that joins gets a discontinuity count that the others lack | By reading, fixed with [restart_renumbers_discontinuities](../bugs/restart_renumbers_discontinuities.md): the others now state theirs too. |
| A 307's `hearthcast-waited-ms` stays in a live player's URL | Not tried. |
| An emptied origin counts nothing of a live title as lacking | Fixed earlier: [empty_origin_hides_live_recording](../bugs/empty_origin_hides_live_recording.md) |
| After one lost key, the next that fails gets no patience | Fixed: each has its own time. `LiveAdsTest.aKeyThatFailsOnceIsWaitedForThoughAnotherWasLost` fails with one time for all. |
| Requests for an MPD wait for an earlier edition's index | Fixed: one waits, and only if that MPD was shown. `GatewayRestartTest.anMpdWaitsFor...` and `anMpdDoesNotWaitFor...` |
| An MPD's timeline at the gateway is lost when eight other titles are opened | By reading, it now comes back from the numbering file. Not tried. |
| Shaka Packager's live `--ad_cues` periods, which name no offset, lose the middle one | Fixed: [ad_cues_lose_period](../bugs/ad_cues_lose_period.md) |
| Eleven publishers that started at once left holes early on | Seen once, at a load of over 170. Not tried again. |

## Publishing, sources and origins

| Lead | Verdict |
|---|---|
| Ordinary files' names pass for tokens; scrubbing eats the end of a CDATA | Fixed: [scrubbing_harms_ordinary_text](../bugs/scrubbing_harms_ordinary_text.md) |
| `NamedKeys` refuses a package whose bytes are the same | Fixed: [stamped_key_url_refused](../bugs/stamped_key_url_refused.md) |
| `--library` hides the titles below an unreadable one | Fixed: [unreadable_playlist_hides_titles](../bugs/unreadable_playlist_hides_titles.md) |
| A base64url token that `-` and `_` split; `PackageKeys.SCRIPT` on folders | Fixed: [split_token_in_folder](../bugs/split_token_in_folder.md) |
| A stale mirror is final at an origin | Fixed: [stale_mirror_is_final](../bugs/stale_mirror_is_final.md) |
| `DELETE` of a listed title is for good | Fixed: [delete_route_erases_listed_title](../bugs/delete_route_erases_listed_title.md) |
| A login page for strangers ends with the wrong message | Not so on demand: `SourceSecretsTest.aKeyForWhichStrangersGetALoginPageIsGuarded`. By reading, a live publisher reports the page instead, and copies no key. |
| Slices that evict each other; drafts left by an unchanged publish; `SegmentTemplate@index`; a remote period below a UUID; unframed answers from a URL that works once; a detour that is down at the start | Not tried. |

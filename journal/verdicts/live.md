# Verdicts on live channels

| Id | Verdict | Evidence |
|---|---|---|
| K4, clean restarts; an origin away at a takeover on the same encoder | Fixed | `HandoverTest.earlierStandbysCostNoLeapOnTheLastWritersEncoder`; [entry](../bugs/needless_leap_drops_event.md) |
| K4, the origins in reach lack an edition that can come back | Fixed | `HandoverTest.aLongPastIsKeptWhileItMayYetComeBack`; [entry](../bugs/spooled_event_leaps.md) |
| K4, every origin crashes under a waiting standby | Fixed | `HandoverTest.anEventWithAStandbyKeepsItsPastThroughACrashOfEveryOriginIfItsPublisherLives`; [entry](../bugs/crash_with_standby_drops_event.md) |
| K4, a leap where another publisher may have written unseen | Impossible | Numbers that players may have had cannot be used again, and a playlist's numbers have no holes, so the past cannot stay in it. Listing it again under the new numbers would replay it to those who are watching, so that is done only for a finished encoder. [Entry](../origin-runs.md) |
| K4, past 50,000 segments | Not reached | It is a stated limit of the index, with a notice. [Entry](../bugs/event_index_grows.md) |
| K5, HLS | Fixed | `LongPastTest.aSuccessorReadsWhatWasStillOwed`; [entry](../bugs/restart_leaves_past_as_gaps.md) |
| K5, an MPD leaves out what came before its publisher | Not reached | The manual says so. |
| K32, a publisher of 0.4.0 restarts | Fixed | No number goes back: the player gets 404, and has to reload. `ControlServerTest.aPublisherThatNamesNoProgrammeBeginsAnotherUnlessItTakesOver`; [entry](../bugs/old_publisher_sets_numbers_back.md) |
| K32, empty origins hide an uncounted standby | Fixed for HLS without an MPD | `HandoverTest.aPublisherLeapsIfTheOriginsHaveLostItsEditionAndWithItAnySignOfATakeover`; [entry](../bugs/emptied_origin_sets_numbers_back.md). With an MPD, or a long past that may come back, it is as the next row. |
| K32, old origins hide an uncounted standby | Impossible | No server has a trace of that standby, so the publisher sees what it sees after a plain crash. Leaping then would cost every event its past. [Entry](../counted-standbys.md) |
| K33 | Fixed | `LiveChangesTest.aNameThatWasForgottenLongAgoDoesNotGiveTheNextRunsBytes`; [entry](../bugs/expired_name_is_reused.md) |
| K35, the encoder goes back a few numbers | Fixed, but for three cases in the README | `LiveAdsTest.anEncoderThatGoesBackAFewNumbersSharesNoneWithItsFallbackForAnotherFile`; [entry](../bugs/fallback_has_other_numbers.md) |
| K35, it skips some while its publisher restarts | Not a bug | `HandoverTest.numbersThatAnEncoderSkipsWhileItsPublisherRestartsStayItsOwn` passed with no change to the numbering. |
| K36, `append_list` | Impossible | The fallback gives one segment the count 1 and later 0, and the gateway may not change a count. No playlist agrees with both, and the gateway does not write the fallback's. Its test stays expected to fail. [Entry](../bugs/fallback_has_other_discontinuity_count.md) |
| K36, playlists' counts differ for good | Fixed for three triggers | A new rung, one that returns, and a doubled tag; [entry](../bugs/new_rung_counts_from_zero.md). A changing key and a full window were not reached. |
| K39 | Fixed | `HandoverTest.aPublisherThatIsCutOffEndsNothingUntilControlOrEveryKeeperAnswers`; [entry](../bugs/cut_off_site_ends_programme.md), which says what no publisher can tell |
| K40 | Fixed | `ChannelTest.aPausedStandbyWaitsForTheNamesNextChannelUnlessItsOwnWasUnpublished`; [entry](../bugs/paused_standby_takes_new_channel.md) |
| K45 | Not reached | None of its three sightings was repeated. |
| K68 | Fixed | `LiveChangesTest.anEncoderThatRestartsWithOneRenditionIsFollowedAfterAMinuteAndBackAgain`; [entry](../bugs/ladder_to_lone_playlist_stands_still.md) |
| K69, origins restart cleanly while control is away | Fixed | `LiveOriginsTest.aPublisherGoesOnInItsEditionWhenEveryOriginHasRestartedCleanly`; [entry](../bugs/origin_restart_needs_control.md) |
| K69, they all crash while control is away | Impossible | Their disks look like copies from before a takeover, and only control knows of standbys. [Entry](../origin-runs.md) |
| K69, a standby is cut off from an origin and control | Impossible | It cannot shut the other publisher out, so it would be a second writer of the same keys. |
| K69, a refused key first appears in mid-stream | Not a bug | Nothing under that key could be played. The publisher says why, and goes on with the next segment that can be: `LiveAdsTest.anAdWhoseMapOrKeyCannotBePublishedIsAGap`. |
| K69, an MPD's clock differs | Fixed, if the MPD names its clock | `MpdTimeTest.segmentsAreCountedByTheClockThatTheSourceNames`; [entry](../bugs/source_clock_is_ignored.md) |
| K104 | Fixed | `LiveDatesTest`; [entry](../bugs/hlsjs_freezes_after_one_window.md) |
| K143, "give a ladder dates" | Fixed | As K104. The advice has left the manual. |
| K143, dash.js after a leap over lost segments; VLC | Not reached | |

# Verdicts on the bugs that were known at 0.5.0

The ids are those of a model's list of every bug on record. "Impossible" rests on the argument given. "Not reached" means that nothing was run or changed.
The runs beside nginx were one each, on a loaded machine, with hls.js 1.7.5, Shaka Player 5.3.8, dash.js 5.2.1 and ffmpeg 5.1.

| Id | Verdict | Evidence |
|---|---|---|
| K1 | fixed | `SecondCopiesTest.anEndOnOneOriginIsNotConfirmed...`; [the entry](bugs/ended_event_has_one_copy.md) |
| K2 | Fixed for retirement, and for an event with a waiting standby; impossible while no copy is in reach | `RecordingsTest.newKeepersDoNotVouchForEachOtherAndCannotAllBeRetired`; [entry](bugs/down_keepers_drop_event.md). Only a window of under a minute is dropped, whose segments no origin could serve. |
| K3 | fixed | `RecordingsTest.halfARecordingIsNeitherHealthy...`; [the design](inventory.md), and [a lost end](bugs/lost_last_change_looks_healthy.md) |
| K4, clean restarts; an origin away at a takeover on the same encoder | Fixed | `HandoverTest.earlierStandbysCostNoLeapOnTheLastWritersEncoder`; [entry](bugs/needless_leap_drops_event.md) |
| K4, the origins in reach lack an edition that can come back | Fixed | `HandoverTest.aLongPastIsKeptWhileItMayYetComeBack`; [entry](bugs/spooled_event_leaps.md) |
| K4, every origin crashes under a waiting standby | Fixed | `HandoverTest.anEventWithAStandbyKeepsItsPastThroughACrashOfEveryOriginIfItsPublisherLives`; [entry](bugs/crash_with_standby_drops_event.md) |
| K4, a leap where another publisher may have written unseen | Fixed for the recording, if the encoder lists the past; impossible in the running playlist | Numbers that players may have had cannot be used again, and a playlist's numbers have no holes. `HandoverTest.anEventThatLeaptHasItsStartWhileItRuns` is expected to fail. [Entry](bugs/leap_cuts_recording.md) |
| K4, past 50,000 segments | Fixed for a recording that small boxes can play; open beyond that, and while it runs | The rest needs an index in pages, which is a new format for every home. `LiveAdsTest.anEventOfAnyLengthHasItsStartWhileItRuns` and `FullWindowTest.aRecordingOfAnyLengthHasItsStart` are expected to fail. [Entry](bugs/full_window_cuts_recording.md) |
| K5, HLS | Fixed | `LongPastTest.aSuccessorReadsWhatWasStillOwed`; [entry](bugs/restart_leaves_past_as_gaps.md) |
| K5, an MPD leaves out what came before its publisher | Fixed for the recording; open while it runs | A timeline that grows backwards stopped VLC. `LongPastTest.aRunningMpdHasWhatCameBeforeItsPublisher` is expected to fail. [Entry](bugs/late_mpd_lacks_start.md) |
| K6, zeroed sectors | fixed | `LostDiskTest.twoLogsWhoseLastAcknowledgedEntryIsZeroedWaitForTheOperator`; [entry](bugs/zeroed_sectors_lose_credit.md) |
| K6, two old disks | impossible | No disk has the commit, so all three are as in a history without it. If the third has it, it is kept: `LostDiskTest.twoOldDisksTakeWhatTheThirdKept`. |
| K7 | outside promise 4's assumption | With every copy gone the ledger has nothing to go on. Boxes could keep answered receipts, which is a feature. `recover` and `--accept-loss` are the operator's word, and without it the group waits: `LostDiskTest.twoLostDisksWaitForTheOperator`. |
| K8, with the period's file | fixed | `LedgerRestoreTest.aPeriodWhoseFileShowsAnotherHistoryWritesNothingOffUnasked`; [entry](bugs/true_word_writes_off_credit.md) |
| K8, with no file, or one of 0.5.0 | fixed by refusal | `LedgerRestoreTest.openCreditThatNoFileShowsToBePaidIsNotWrittenOffUnasked`; [entry](bugs/unproven_period_writes_off_credit.md) |
| K9 | fixed | `ReshapeTest.aGroupThatARestoredControlLacksIsFoundedOnlyOnTheOperatorsWord`; [entry](bugs/lost_group_starts_blank.md). `ledger restore` itself still starts such a group empty if it sees all three folders empty, and says so. |
| K10 | impossible | Those folders and backups name no cluster, so only the operator can say whose they are. Later ones do: `MigrationTest.aBackupIsConvertedOnlyInItsOwnClusterAndOneThatNamesNoneOnlyAtTheOperatorsWord`. |
| K11 | fixed | `ClonesTest.eachProvedLeaseIsPaidOnceThroughForksRollbacksAndRestoresOfTheLedger`. A bound of 64 recent starts remains, and [some bound must](recent-starts.md). |
| K12 | Not a bug | The expired receipts are the scenario's replays. `town-blackout` counted 9, while its record has all 72,746 receipts acknowledged, and as many were credited. Without `replay_rate` none expires. |
| K13 | fixed | A lower start is credited too. The same test rolls disks back while batches are up to 20 s late. |
| K14, K140's totals | fixed | `ClonesTest.theRestOfATotalThatACopyHasClaimedInPartIsPaidLeaseByLease`, and [after a restore](bugs/adopted_close_takes_whole_total.md), with what that leaves |
| K15, a late key | fixed | `KeyCensusTest`; [entry](bugs/late_key_expires_receipts.md) |
| K15, a stolen key; over 64 later starts, or 4,096 blind ones | impossible | The thief's receipts equal honest ones. A bounded memory must forget a start, though the bound is a choice, and then either expires its receipts or pays replays. Letting them wait would pay nothing, since the memory never returns, and would hold up the box's later ones. `ClonesTest.aReceiptIsPaidBehindAnyNumberOfLaterStarts` is expected to fail. |
| K15, two short windows | fixed | `RunCreditTest.twoShortSpellsWithoutAKeyDoNotAddUpToItsLoss`; [entry](bugs/two_spells_expire_a_key.md) |
| K16, a passing read error | fixed | `ClonesTest.receiptsOfABlindStartOutlastManyStartsThatCannotReadThem`; [entry](bugs/unreadable_blind_receipts_expire.md) |
| K16, a lost block, a crash before any write, a lost key | impossible | The only proof, or the only key that can claim it, is gone. Paying without them pays for anything. |
| K17, an overtaken proof | fixed | `RunCreditTest.aProofLongAfterItsRunEndedIsCreditedAndARepeatIsNotSent`; [entry](bugs/paused_box_forgets_its_total.md). One whose grant the ledger has forgotten is still dropped. |
| K17, over 30 s late; one router or /64 | impossible | [Some limit on a proof must remain](bugs/late_proof_earns_nothing.md). Two homes behind one router look just like [one that pays itself](farming.md). |
| K18, titles and fallbacks | fixed | `RecallTest.whatWasPublishedUnpublishedOrRankedSinceTheBackupStaysSo`; [entry](bugs/restore_undoes_catalogue.md) |
| K18, every disk lost | outside the promises' assumptions | No server has a copy of the later changes. |
| K19, emptied servers | fixed | `RecallTest.emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce`; [entry](bugs/emptied_servers_count_as_informed.md) |
| K19, two purges | not a bug, by reading | The note goes only once a purge is in force on every server. A repeat of the other then exits with 2, as after any finished purge. |
| K20, no pass after a new directory key | fixed | `ReturnPassesTest`; [entry](bugs/off_through_two_rotations_loses_id.md) |
| K20, not run since 0.4.0; a disk without writes | impossible | Such a home can show only a key that is retired or dropped, as its thief would. |
| K20, revoked through a retirement | not a bug | `ControlServerTest.aHomeThatIsRevokedThroughARetirementComesBackWithItsId` passed with no change. |
| K21, a passing read error | fixed | `AllowanceTest.aCountThatCouldNotBeReadIsTakenBackAtALaterStart`, `DiskCacheTest.aListThatCannotBeReadCostsNoSegment`; [entry](bugs/passing_read_error_costs_month.md) |
| K21, a box of 3c44df0 | impossible | It has lent and stored no count. Any guess below the limit may pass the limit. |
| K22 | A choice | A paused player sends nothing, and so cannot be told from one that has left. Any bound in time fails a longer pause. Keeping each name's last replaced edition would not, but can double the disks, and was not built. [Entry](bugs/paused_viewer_loses_edition.md) |
| K23, a mount point or link | fixed | `RecallTest.aReplicasFolderThatLeadsToAnotherDiskIsRestoredThere`; [entry](bugs/restore_over_mount_point.md) |
| K23, power cuts of boxes and origins; Ratis after its close | not reached | |
| K24 | impossible | Without the close's backup nothing records which leases it paid. The group closes nothing until the operator accepts that: `ReconcilerTest.noPeriodClosesOnAWordAloneUntilReplaysAreAccepted`; [entry](bugs/known_replay_paid_twice.md). After a million receipts it [refuses the name](bugs/backup_ends_doubt_too_soon.md). |
| K25, K130 | fixed by refusal, but for ids from `Allocate` or `Load`, and after `recover` | K19's test, and `RecallTest.aRestoreAmongServersWhoseDisksMayAllBeOldTakesNoTitleWithoutANonce`; [entry](bugs/old_disks_hide_repeated_ids.md). Promise 1 keeps its clause for the rest. |
| K26 | Fixed | `GivenIdsTest`, [entry](bugs/kept_title_gives_other_bytes.md); `CutOffServersTest`, [entry](bugs/reused_id_keeps_old_edge.md) |
| K27, replaced with the same size and sample | Fixed, where the source gives versions | `SourceBytesTest.aFileThatIsReplacedUnreadIsRefusedThoughItsSizeAndSampleStay`. [Entry](bugs/old_playlist_new_segments.md) |
| K27, replaced between manifest and sizes | Fixed | `SourceBytesTest.aPackageWithoutKeysWhoseManifestsFollowItsSegmentsIsRefused` |
| K27, half replaced before `publish` began | Impossible in general | Every answer is that of a package at rest that was spliced from two encodes, which is legal. The title has what the source gives its own players. [Entry](changing-sources.md) |
| K27, only a key's URL differs, under `--source-varies` | Impossible | A key that cannot be read cannot be compared. Without the flag it is refused: `SourceBytesTest.aPackageThatIsEncryptedAnewAfterItsPlaylistWasReadIsRefused` |
| K28, Latin-1, compressed, or a live rendition's first | Fixed | `FormatsTest.norIsAnyOtherAnswerThatIsNotWhatThePlaylistDeclares`, `MessagesTest`. [Entry](bugs/message_looks_like_ciphertext.md) |
| K28, valid in its role; like ciphertext, with a segment's size; binary, as a key of sample encryption | Impossible | A sound source may send the same bytes. `MessagesTest.soIsOneOfASizeThatASegmentCanHave` is expected to fail. |
| K28, local files | Not a bug; nothing was run | A local file has no status to be wrong about. It is the operator's package, and players get its bytes as they would from a web server. |
| K29, MP4 and low-latency DASH; the next is a later range | Fixed | `GrowingFilesTest`, `LiveFilesTest`. [Entry](bugs/shaka_low_latency_is_cut_short.md) |
| K29, a file that looks finished and grows later | Impossible | Until it grows it equals a finished one, and any fixed wait can be outlasted. By then the next sequence number is signed and played. A later viewer of the library gets the cut copy too, since it asks by key, and a key never has two contents; having it read each index first was not built. `StandbyTest.whatAFileGainsAfterTheNextWasTakenIsOnItsTrack` is still expected to fail. |
| K30 | Not a bug | Each flag vouches for what no reader can tell, and the default is safe: `HttpSourceTest.anAnswerThatMayHaveBrokenOffIsNotTakenForTheFile`, `LiveTimelineTest.norIsItIfTheEncoderKeepsItsInitialisationSegmentAndIsLateWithItsFirst` |
| K31 | Fixed, for all three triggers | `ChannelPlayerTest`, `ReloadersTest`. [Entry](bugs/player_led_into_next_programme.md) |
| K32, a publisher of 0.4.0 restarts | Fixed | No number goes back: the player gets 404, and has to reload. `ControlServerTest.aPublisherThatNamesNoProgrammeBeginsAnotherUnlessItTakesOver`; [entry](bugs/old_publisher_sets_numbers_back.md) |
| K32, empty origins hide an uncounted standby | Fixed for HLS without an MPD | `HandoverTest.aPublisherLeapsIfTheOriginsHaveLostItsEditionAndWithItAnySignOfATakeover`; [entry](bugs/emptied_origin_sets_numbers_back.md). With an MPD, or a long past that may come back, it is as the next row. |
| K32, old origins hide an uncounted standby | Impossible | No server has a trace of that standby, so the publisher sees what it sees after a plain crash. Leaping then would cost every event its past. [Entry](counted-standbys.md) |
| K33 | Fixed | `LiveChangesTest.aNameThatWasForgottenLongAgoDoesNotGiveTheNextRunsBytes`; [entry](bugs/expired_name_is_reused.md) |
| K34 | A choosing query: fixed. Unverified or changed bytes: impossible. | [Entry](bugs/fallback_drops_choosing_query.md). A redirected player's bytes never pass the box, and one that is cut off can get neither their hashes nor word of a new edition. |
| K35, the encoder goes back a few numbers | Fixed, but open for three cases in the README | `LiveAdsTest.anEncoderThatGoesBackAFewNumbers...`; `norDoesATwinEncoderThatTakesOver` is expected to fail. [Entry](bugs/fallback_has_other_numbers.md) |
| K35, it skips some while its publisher restarts | Not a bug | `HandoverTest.numbersThatAnEncoderSkipsWhileItsPublisherRestartsStayItsOwn` passed with no change to the numbering. |
| K36, `append_list` | Impossible | The fallback gives one segment the count 1 and later 0, and the gateway may not change a count. No playlist agrees with both, and the gateway does not write the fallback's. Leaving out a tag before the very first segment would agree with ffmpeg later, and disagree for good with an encoder that counts it. Its test stays expected to fail. [Entry](bugs/fallback_has_other_discontinuity_count.md) |
| K36, playlists' counts differ for good | Fixed for three triggers | A new rung, one that returns, and a doubled tag; [entry](bugs/new_rung_counts_from_zero.md). A changing key and a full window are no bugs: in `EncodersCountsTest` every segment keeps the encoder's numbers. |
| K37 | Two initialisations, a second map and an HLS order that the old index never stored: fixed. That order in DASH: open. | `StretchesTest`. [Entry](bugs/earlier_title_has_first_initialization.md), [and the order's](bugs/earlier_title_loses_repeats.md) |
| K38 | Fixed, for what is published from now on | `RandomLaddersTest`. [Entry](bugs/unsampled_rungs_are_mixed.md) |
| K39 | Fixed | `HandoverTest.aPublisherThatIsCutOffEndsNothingUntilControlOrEveryKeeperAnswers`; [entry](bugs/cut_off_site_ends_programme.md), which says what no publisher can tell |
| K40 | Fixed | `ChannelTest.aPausedStandbyWaitsForTheNamesNextChannelUnlessItsOwnWasUnpublished`; [entry](bugs/paused_standby_takes_new_channel.md) |
| K41; K56, from its cache | impossible | A home cannot act on what it has not heard. Asking before each play would stop cached titles whenever servers are out of reach. |
| K42, stale schedulers | fixed | `HomeSourcesTest.aHomeTakesAnOldAnswerWhileControlIsDown`; [entry](bugs/stale_scheduler_says_404.md). A cut takes 20 s to notice. |
| K42, `findTitle` | not a bug | Its released meaning is "none, or cannot tell". `lookUpTitle` tells them apart: `HomeDirectoryTest.aNameIsUnknownOnlyOnAServersWord`. |
| K43 | Long thumbnails, and an old MPD for a returning viewer: fixed | `ShownMpdTest`. [Entry](bugs/standstill_misjudges_an_mpd.md) |
| K43, a fraction | Fixed | `MpdTimeTest`. [Entry](bugs/fraction_misses_live_edge.md) |
| K43, a `SegmentList` drifts | Not reached | By reading, players get the times that the source states. |
| K43, a viewer returns; thumbnails | See [the gateway's](gateway.md) | |
| K44, `index` and `bitstreamSwitching` | Fixed | `SourceBytesTest.anMpdNamesNoFileThatTheTitleLacks`. [Entry](bugs/template_side_files_missing.md) |
| K44, an unknown tag at a spliced window's head | Impossible from one playlist; telling by several was not built | Before the first segment, a tag of the playlist and one of that segment are written alike. Keeping it would put an ad's cue on another segment. By reading, two playlists tell too little: an event's first segment never changes, and an encoder may repeat a running ad's cue at each head. |
| K44, a dead backup stays listed | Fixed for a recording; not a bug while the channel runs | Players read a top playlist once, and need a backup that returns. [Entry](bugs/recording_offers_dead_rung.md) |
| K45 | The 404s were not repeated; the other two were not reached | [One run](live-sightings.md) |
| K46 | fixed | By [nonces](nonces.md) and terms, so repair need compare no hashes: `OriginUploadsTest.noHomeGetsTheFirstRunsBytesFromADiskThatReturnsAfterAResume`, `ReusedIdTest`, `OriginsTest.anOriginRefusesOtherBytes...` |
| K47 | Not a bug of this code | It was seen only on [unreleased work](unreleased-work.md), where it is still untraced. `PlacementBenchTest` and the new `MixedRoutersTest` pass, and the second catches a [planted](planted-faults.md) wrong pair. |
| K48, a paused replica | fixed | `RecallTest.aRestoreIsRefusedBesideAReplicaThatIsPausedElsewhere`; [entry](bugs/restore_beside_paused_replica.md) |
| K48, a good end | fixed | `LiveExitTest`; [entry](bugs/good_end_exits_with_1.md) |
| K48, `apply` on new hosts | not reproduced | The first `apply` passed in a run with every server new. Old hosts that drop packets were not tried. |
| K48, `purge` from another folder | a choice | Control keeps no purged name, and [a mistyped one must fail](bugs/repeated_purge_is_refused.md). Its answer, that there is no such title, is true. |
| K48, `purge` without an answer; `init` | fixed | `UnansweredPurgeTest`, `InitCommandTest`; [entry](bugs/unanswered_purge_cannot_be_repeated.md) |
| K49, a freed disk | fixed | `CacheRoomTest`; [entry](bugs/freed_box_stays_unhealthy.md) |
| K49, a sound shard blamed | fixed | `OriginOutageTest.anOriginThatWasCutOffBlamesOnlyAShardThatStaysSilent`; [entry](bugs/lone_origin_blames_shards.md) |
| K49, `UNAVAILABLE`; an idle leader's disk | not reached | |
| K50, pay over playback | Not a bug | Verified bytes are paid whether or not they are played (docs/ledger.md). On a starved machine, the audit's `drill` had 18,797 acknowledgements, and each receipt was for just what its holder proved. |
| K50, a lost report; bytes that no player got | Fixed, unless the report's scheduler dies without reading it: impossible | A home cannot tell that from one that counted it and died. `PlayedTest`, [entry](bugs/lost_report_is_never_counted.md); `PilotTest`, [entry](bugs/played_figures_are_inexact.md) |
| K50, a cut between rows; a host left out | Fixed | `CutRecordTest`; [the entry](bugs/check_passes_cut_between_rows.md) |
| K51, K139 | Fixed | `SourceSecretsTest.aPrivateSourcesKeyIsCopiedOnlyIfAsked`, `soIsAPublicOnesSinceItsSourceMayAdmitThePublisherByItsAddress`. [Entry](bugs/public_key_guarded_by_address.md) |
| K52 | Fixed, but for the README's row | `SourceSecretsTest.aCredentialThatTheSourceRepeatsReachesNoHome`, `norDoesAShortOneOrOneThatTheSourceGave`. [Entry](bugs/session_token_reaches_homes.md) |
| K53, K126 | fixed | `DirectorySyncTest.aSchedulerWhoseDiskMayBeOldGivesNoGrantsUntilItHearsControl`; [entry](bugs/old_disks_serve_revoked_home.md) |
| K54, K138 | impossible | While one token enrols many homes, colluders sign just what honest homes would. [The ceiling](farming.md) bounds it. Periods that were closed without one have been paid. |
| K55, K63 | no promise is broken, by reading; no fix was tried | The manual lists each under what is not protected. Each needs a new design of keys or the transport. |
| K62 | no promise is broken, by reading; no fix was tried | Only the maker of both packages can arrange the collision, and homes then play that maker's earlier package, verified. [A longer hash](formats.md) changes every stored manifest. |
| K56, by enrolling again | impossible | A token that enrols anyone enrols it, until that is replaced. |
| K56, a restarted shard's grants | open after an attempt | `OldDirectoryTest.aRevokedHomeAlsoLosesThoseFromBeforeItsShardRestarted` is expected to fail. [What was tried](bugs/upload_switch_takes_minutes.md). |
| K57 | fixed | `RecallTest.aTokenThatWasReplacedAfterTheBackupStaysReplacedThoughEveryDiskIsLost`, and [a late server](bugs/late_server_revives_token.md) |
| K58 | fixed | `KeyRotationTest.everyTitleThatIsListedBeforeTheRetirementIsSignedAgain`; [entry](bugs/retirement_misses_late_title.md) |
| K59, K137: a liar that knows the queue, or has a clock 1% slow | No longer as recorded | At a limit of 16 Mbps, behind 7 to 200 ms, the household keeps 79 to 99%, where [16% was recorded](false-arrivals.md). Two of those ten miss the mark of 80% by a point. `PeerCongestionTest.behindAShortBufferALiarUnderALowLimitLeavesTheHouseholdMostOfItsLine` pins three. |
| K59, K137: one that really delays packets | Open; no fix was tried | It leaves 37 to 49% behind 200 ms, and its round trip is that of a long route. `PeerCongestionTest.aViewerThatDelaysPacketsByWhatTheQueueDoesNotLeavesTheHouseholdItsLine` is expected to fail. |
| K59, K137: false acknowledgements | Not reached | Skipped packet numbers would expose those, but not the liar above. |
| K60, K127 | Open; impossible without a cost to honest homes | [The argument](hoarding.md#why-slots-cannot-be-fewer-than-grants); no new code was tried. `LiarsTest.aLiarHoldsNoMoreSlotsThanAnHonestHomesTwelve` is expected to fail. Ranks and false reports were not reached. |
| K61 | impossible | A home of 0.4.0 sends [the same review](bugs/old_homes_sink_honest_boxes.md) of an honest box. |
| K64 | impossible | To a home or server that has not heard of the change, the thief is the owner. |
| K65 | The overload ends with the load. That every channel fails meanwhile is open, and no fix was built. | `IntakeTest.aChannelThatWasKeepingUpDoesNotWaitBehindTheExcess` is expected to fail. [Entry](bugs/origins_collapse_under_channels.md). Forty origins were not run. |
| K66 | impossible | The two that are away may have committed what the third lacks, and the returning disk may be old: `LostDiskTest.laggardAndForgetfulFollowerWaitForTheDeadLeader`. Likewise `RejoinTest.twoDisksFromBeforeARestoreDoNotOutvoteTheThird`. |
| K67 | Fixed for 25 s; the 12.5 s was not repeated | `HungOriginTest.anUploadReturnsToAnOrigin...`; [the entry](bugs/hung_origin_holds_publisher_up.md); [one run](live-sightings.md) |
| K68 | Fixed | `LiveChangesTest.anEncoderThatRestartsWithOneRenditionIsFollowedAfterAMinuteAndBackAgain`; [entry](bugs/ladder_to_lone_playlist_stands_still.md) |
| K69, origins restart cleanly while control is away | Fixed | `LiveOriginsTest.aPublisherGoesOnInItsEditionWhenEveryOriginHasRestartedCleanly`; [entry](bugs/origin_restart_needs_control.md) |
| K69, they all crash while control is away | Impossible | Their disks look like copies from before a takeover, and only control knows of standbys. [Entry](origin-runs.md) |
| K69, a standby is cut off from an origin and control | Impossible | It cannot shut the other publisher out, so it would be a second writer of the same keys. |
| K69, a refused key first appears in mid-stream | Not a bug | Nothing under that key could be played. The publisher says why, and goes on with the next segment that can be: `LiveAdsTest.anAdWhoseMapOrKeyCannotBePublishedIsAGap`. |
| K69, an MPD's clock differs | Fixed, if the MPD names its clock | `MpdTimeTest.segmentsAreCountedByTheClockThatTheSourceNames`; [entry](bugs/source_clock_is_ignored.md) |
| K70; K71, a silent server | impossible | The silent may know of a revocation, a key or a lower cap, or hold the share. So going on takes the operator's word: `control waive`, `control resume` or `apply --stopped`. |
| K71, every server on new hosts | not a bug | In one run of real processes, control resumed by itself. |
| K72 | fixed | `ElectionTimeoutTest`; [entry](bugs/slow_votes_elect_nobody.md) |
| K73 | not reached | Its [entry](bugs/takeover_waits_for_old_leader.md) says that no origin ran meanwhile, so a new process's start bounds the wait. It was not run again. |
| K74, servers' messages | Fixed | `NonsenseTest.everyCoreSurvivesAFaultyServersNonsense`, once over 400 seeds; [entry](bugs/servers_nonsense_stops_homes.md) |
| K75 | Fixed for two slow stores | `ReadSharesTest`. Several more, one after another, can still take every search until their first reads end. [Entry](bugs/two_slow_stores_stop_third.md) |
| K76 | 16 MiB segments and 512 waiting calls: not a bug | [One run](bugs/origins_collapse_under_channels.md) with 512 MB of heap. `DiskCallsTest` shows that the 513th call is told to try again, on the pool alone. |
| K77, a box's reads | fixed | `RolesTest.aDiskWhoseReadsHangIsReportedAndNoLongerWaitedFor`; [entry](bugs/box_waits_for_hung_reads.md) |
| K77, a held-back publisher | gone | Nothing holds a publisher back since 0f4df994, which removed that wait. |
| K77, `popularity` | not reached | [Its likely cause was mended](titles-on-demand.md) before 0.5.0. |
| K77, `close` | fixed | `LedgerGroupTest.aCloseGivesUpOnOneThatIsPaused`; [entry](bugs/full_disk_blames_the_ledger.md) |
| K77 | `publish`: fixed | `HungOriginTest.anUploadsChecksDoNotWaitForADiskThatHangs`. It waits 10 s, once. |
| K78, an earlier release; a colon | impossible | It cannot read later entries, and Java cannot escape a colon in a class path. The launcher [now names it](bugs/colon_in_path_stops_program.md). |
| K78, another user's folder | a choice | It is refused on purpose, since the log may hold keys. |
| K79 | Fixed | `DrillTest.aFolderThatAnotherRunIsUsingIsLeftAlone`; [the entry](bugs/second_drill_deletes_first.md) |
| K80 | Impossible | HTTP cannot refuse after the head, and short ranges cut every healthy play in ffmpeg. Its case stays. [Entry](bugs/long_range_is_dropped.md) |
| K81 | Impossible beyond the margin, as K135 | Its case held in one run, at a load of 481: the longest of 192 silences was 5.1 s. Nothing was changed for it, so it stays. [Entry](bugs/starved_box_answers_late.md) |
| K82 | Fixed | `RolesTest.aRequestEndsThoughTheNetworkThreadIsBusy`. [Entry](bugs/first_fetch_is_late.md) |
| K83 | Fixed where the network thread was busy; otherwise not cleared | The same test. At a load of over 400, 22 of 283 fetches of 10 to 70 ms ended late, by 4.5 ms at most. Two were later than a sleeping thread beside them was held up. |
| K84, K129, credit, and a blind clone | fixed | K11's test, and [entry](bugs/blind_clone_never_stands_back.md) |
| K84, K129, slots until both are heard | the first time: impossible; each hour after: open, no fix tried | [Each sees what a lone box sees](several-starts.md#left), unless all lending waits for the ledger. `ClonesTest.ofTwoClonesThatNoSchedulerHearsTogetherOnlyOneEverLends` is expected to fail. |
| K85, K133 | placement, enrolment and receipts: fixed, but open while their senders are cut off from the origins; the kernel's own packets: impossible | [From the wire](bugs/placement_passes_cap.md), with `PlacementUnderCapTest`, and [`DuesTest`](bugs/enrolment_passes_cap.md). The kernel answers, acknowledges and resends without asking, so only a shaper bounds that. Traffic between servers goes to no home. |
| K86, K136 | impossible for the cap; verifying was not tried | The fallback is for homes that may reach no server, and those cannot share a budget. It is off by default. Verifying needs a proxy in place of the redirect. |
| K87 | a removed scheduler: fixed; an untrue `--stopped`, 0.4.0 and a hidden freeze: impossible | [Entry](bugs/removed_scheduler_keeps_sending.md). For the three, see K134. A moved origin that boots among replaced witnesses takes an untrue `--stopped` too, since that word now covers them. |
| An origin's folder on another machine, at another address | impossible, with one or two origins | [It is the same as a snapshot](bugs/origin_from_snapshot_doubles_cap.md) whose original is cut off and sending. One of two must serve alone, so there is no lease to wait out. With three or more the share follows by itself. |
| K88 | impossible for a cap of 0, and for 0.4.0; a choice between 0 and 0.09 Mbps | A revocation cannot arrive in 0 bytes, and 0.4.0's scheduler has no limiter to tell. |
| K89 | fixed, but no machine was suspended | `LeasedCapTest.aShareStaysPutWhileMostOfControl...` and `MovingShareTest` catch [the planted faults](planted-faults.md) |
| K90 | impossible | A refusal is bytes too, so callers without limit cannot all get one under a cap. The connection is closed within 1.5 s, and the home tries another server. |
| K91 | One cause fixed; the rest was not repeated | `CatchUpOutageTest`. In one more run with hls.js and Shaka Player, the fallback was withdrawn 1 s after `set` returned, and took no request in 30 s. [Entry](bugs/fallback_is_offered_in_a_shortage.md) |
| K92, a jump back | fixed | `AllowanceTest.aCalendarThatJumpsBackDoesNotHideAWriteThatHangs`; [entry](bugs/jump_back_hides_stuck_count.md) |
| K92, both calendars wrong | impossible | The box has [no other source of the date](bugs/lagging_calendar_resets_limit.md). |
| K94 | Open after one more small try | Copying during an outage gained nothing. `SearchTest.twoOrdinaryWorldsMeetTheMarks` is expected to fail. [The tries](bugs/worlds_collapse.md). |
| K95 | Fixed behind short queues; open behind one of 2 s | [The entry](bugs/sudden_squeeze_refuses_all.md) |
| K96 | Not reproduced | `double-storm` at a fortieth, with half its live crowd and without its outages, refused 231 of 36,177 requests for `library` and 186 for `gateway`. The outages were not run. |
| K97 | Not reproduced, up to a sixth of the region | [The entry](bugs/region_keeps_refusing.md) |
| K98, K131 | Fixed | [The entry](bugs/home_keeps_to_one_origin.md) |
| K99 | Open after a try | It halved the downgrades of seeds 910533 and 921860, where [no cache holds a run](bugs/top_rung_returns_late.md), and was not kept. |
| K100 | Not reached | It needs overloaded hosts. |
| K101 | Open, as part of K94; no fix was tried | `caches-2x` refuses 874 on its own seed, where six seeds gave 19 to 1,102 before. Nearly all are lowest rungs, for lack of capacity. The worlds of players that cannot read ahead were not run. |
| K102 | A new cause is fixed | [The entry](bugs/crowd_counts_on_origin.md). The two old sightings were of relays that have since been replaced, and were not run again. |
| K103 | Fixed | [The entry](bugs/live_advice_ignores_free_cap.md) |
| K104 | Fixed | `LiveDatesTest`; [entry](bugs/hlsjs_freezes_after_one_window.md) |
| K105 | Tuning in during an outage: fixed, but open just after a restart of the publisher or a scheduler. A box that is away for a window: not a bug in this run. | [Entry](bugs/dashjs_tuning_in_during_outage_freezes.md). With its box paused for 22 s while the encoder restarted, dash.js played on. |
| K106 | Not reached | A script for it could not run. |
| K107 | A new edition: fixed. A new period: not a bug. An outage longer than the window: not repeated. | `HandoverTest.anMpdsFirstTemplateGoesOnLeadingToItsProgrammesSegmentsAndToNoOthers`. After an encoder's restart, mpv showed nothing for 50 s, from nginx too. [One cause](bugs/live_dash_misses_fallback.md) of the last is gone, though mpv once stood after its publisher was paused for 28 s of a 20 s window. In a later run of that, it showed 453 of the next 500 pictures, and 409 from nginx. |
| K108 | Not a bug | After about 4.6 s of refused connections, hls.js, dash.js and mpv all stopped, from nginx too. A takeover before the restart was not run. |
| K109 | A restart across the end, and ffmpeg: fixed. `dashsink`: not a bug in this run. | `ChannelPlayerTest`. [Entry](bugs/live_dash_does_not_end.md). A `dashsink` channel ended, and its publisher exited with 0. |
| K110 | Four gaps: not a bug. A segment out of reach: not a bug. | With origin and nginx both out of reach for 50 s, hls.js gave up on each at the same picture. Shaka Player showed 65 of 200 pictures across 8 s of gaps, and 66 from nginx, and then played on. |
| K111 | Dated HLS after a restart: not a bug. The top rung: open, with no steady test. The rest: not reached. | After 30 s of shortage, hls.js and Shaka Player were still low 40 s later in one run, at a load of 100, and back within 20 s in another. Shaka Player showed 172 of 200 pictures across ffmpeg's restart, and 150 from nginx. |
| K112 | Reproduced; no fix was tried | Two hls.js under a cap of 4 Mbps lost 6 and 8 s of 45, and none from nginx on a line of that rate. In a later run, on rungs of 0.3 and 2.8 Mbps, they lost 1 and 2 s, starts included. |
| K113 | A segment of over 20 s: fixed. Stalls from boxes: not reached. | `GatewayTest`. [Entry](bugs/slow_segment_stops_vlc.md) |
| K114 | Not a bug in these runs | From boxes alone, `playbin` and `playbin3` each showed all 120 pictures of 1 s segments. `playbin` and `playbin3` showed all 80 pictures of 1 s segments from the origin. ffmpeg showed all 700 of live DASH. hls.js on `append_list` and dash.js each showed 100 of 100. With `data:` keys and byte ranges, ffmpeg showed one segment, and none from nginx. |
| K115 | Not repeated for a hung disk; the other four were not reached | [One run](live-sightings.md) |
| K116: no shard answers; starting origins | Fixed | [The entry](bugs/home_stays_at_useless_origin.md) |
| K116: a second stall | Not reproduced | `TwoOriginsTest.theOnlyOriginThatHasATitleIsWaitedForThroughEachOfItsStalls` passed before any change. |
| K116: an outage of over 8 s | Not a bug, by reading | No origin can serve then, and the early refusal is [a fix](bugs/dead_origin_refused_late.md). |
| K116: signed URLs | Not a bug, by reading | No origin has a URL that works until the source has given its manifests again. The request is [refused once](bugs/known_signed_urls_expire.md), in time. |
| K117, a dead scheduler | fixed | `HomeSourcesTest.aSchedulerThatDiesWhileControlKeepsTheHomeWaitingIsLeftAtOnce`; [entry](bugs/search_keeps_home_at_dead_scheduler.md) |
| K117, no server in reach | impossible | Only a server can tell a home of a title, or of its fallback. |
| K118 | Fixed | [The entry](bugs/restarted_holder_is_avoided.md) |
| K119 | Open, as before; no new try | A witness is an address that the home has no flow to, and such a cluster has only one that answers greetings. `ReachTest` has the expected failure. |
| K120 | Symmetric routers, and a carrier's NAT without hairpinning: impossible without a server that relays. The bare routers, the stall and a home without UDP: not reached. | No port can be foreseen, or no packet comes back in. The README lists both as limits, and `RoutersTest.neighboursBehindOneCarriersNatAreNotIntroduced` shows that such homes are not paired. |
| K121: three slow far boxes | Fixed if they are over a minute apart | `NeighboursTest.slowBoxesThatAreMinutesApartShowNoFullLink`, seen to fail without it. Closer ones still count as [a full link](bugs/one_slow_far_box_shuts_region.md). |
| K121: a first segment on a thin line | Open after a try | [The entry](bugs/thin_start_leaves_its_boxes.md). The other triggers were not reached. |
| K122 | Open; no fix was tried | World 5071 downgrades 7,229 and 7,381 on two seeds, and 1,424 and 2,664 with 0.4.0. Its cap is full, and over half of live requests are lowered. `SearchTest.thinChannelsUnderASmallCapKeepTheTopRung` is expected to fail. |
| K123 | Not reached | |
| K124, a detour; other ads, for `publish` | Fixed | [Entry](bugs/passing_trouble_at_source_lasts.md). An origin's renewal of an in-place title with other ads was not reached. |
| K124, a URL works once | A playlist's: not a bug. A segment's: outside the contract, by reading. | `CdnTest.aPlaylistsUrlMayWorkOnlyOnce`. A segment is looked at before and after it is read, which is what shows a changed package, and the manual says that a file takes up to five requests. |
| K124, the first address is down | Fixed | `SecondAddressTest`. [Entry](bugs/source_has_only_first_address.md) |
| K124, key hosts alternate | Impossible, if the key cannot be read | It looks like a new key. By reading, keys that can be read are compared. |
| K124, a second run of one package | Not a bug, by reading | The package is not refused: the later run takes the upload over and lists it. The earlier one fails [by design](nonces.md), as the manual says. |
| K125 | impossible | A released home cannot read a nonce, and leaving that out brings K25 back. |
| K128 | As K27, K29 and K30 | |
| K132 | fixed | `apply` refuses; see K2 |
| K134 | impossible | One of one or two origins must serve alone, so only the operator can say that it is off. No lease binds a program that takes none, or a host whose clocks all stand still. With three or more, a lease's end replaces `--stopped` for a new host under the same name: `SeatTest`. |
| K135 | Impossible | A process that is not run cannot answer, and for any margin it can be stopped for longer. |
| K140, three minutes | Open, with an expected failure; no fix was tried | Two minutes stands, and a grant that is used to its end takes up to 150 s. [Entry](bugs/credit_takes_over_two_minutes.md) |
| K141 | impossible | As K6 and K66. |
| K142, a cut-off standby | impossible | It would be a second writer. |
| K142, a dead scheduler's boxes | a measured choice, and kept | [Idle boxes ask for one acknowledgement in four](fewer-datagrams.md). That costs time, and no promise. It was not measured again. |
| K142, `inbound_mbps` | not reached | |
| K143, "give a ladder dates" | Fixed | As K104. The advice has left the manual. |
| K143, dash.js after a leap over lost segments; VLC | Not reached | |
| K147 | Open | Both tests are seeded and in virtual time, so only a change of code can flip them. The cause is the known issue `top_rung_returns_late`, which is still open. Thirty new seeds passed. |
| K148, congestion | Open | Under three other seeds, 173 of `PeerCongestionTest`'s 174 runs passed. One left the household 77% for 80%, and is now `norDoesItWithOtherDraws`, expected to fail. No fix was tried. |
| K148, `OverloadTest` | Open, as part of K95 | Under three other seeds, 56 of its 57 ordinary runs passed. [The entry](bugs/sudden_squeeze_refuses_all.md#more-tries-behind-2-s) |
| K149, `RecallTest` | not reproduced | `whatOnlyTheLastServerToReturnKnowsComesBackInForceBesideLaterChanges` passed in both runs of its class on a busy machine. |
| K149 | not a bug, for the two tests of origins | Both failed to set their own scene: [an index had reached one origin only](bugs/hung_disk_stops_takeover.md), and [the one viewer never met the damage](bugs/empty_origin_hides_live_recording.md). Those causes are from reading. Both passed at least twice more on a busy machine. |
| K150 | Not a bug of this code | `PlacementBenchTest`, `OldLogsTest` and `RelaysTest` passed in the whole suite at 1489b13f. `JoinersTest` is only in the unreleased work. |
| K151 | Not reached | The upgrade audit was not run. |
| K153 | Not a bug | At 1489b13f the whole suite listed 14 tests as skipped. Each is an expected failure, and none lacked anything of the machine. |
| K154 | Done | [A second reading](second-reading.md) put back what the changed tests had lost, and says which stay looser. [Another](impossible.md) judged the verdicts of "impossible". |
| K93 | Judged at a sixth of a region, and not beyond | With 129,630 boxes, [all five promises were kept](bugs/region_keeps_refusing.md#a-sixth-at-ccaf7ef0). |

## Where a document promised less than the brief

The same model listed twelve such places, and the brief's promise stands in each. These verdicts were gathered from the rows above, and nothing was run for them.

| Id | About | Verdict | Rests on |
|---|---|---|---|
| a1 | A fallback's bytes are neither verified nor capped | The cap: impossible. Verifying: open, not tried, and with no failing test. | K34, K86, K136. Homes that reach no server can share no budget and get no hashes. For the others a proxy could verify, [so the redirect is a choice](impossible.md). The fallback is off by default. |
| a2 | Promise 1's exceptions | The next programme: fixed. An id without a nonce that comes twice: fixed by refusal, but for ids from `Allocate` or `Load`, and after `recover`. A package replaced during `publish`: fixed, where the source shows it. A stolen key, a package half replaced beforehand, a file that looks finished and grows: impossible. | K31; K25, K130; K27; K64, K27, K29. `StandbyTest.whatAFileGainsAfterTheNextWasTakenIsOnItsTrack` is expected to fail. |
| a3 | Late answers | A first fetch, and a busy network thread: fixed. A frozen process: impossible. A starved gateway: open, and a wider margin for it was not tried. The library under overload: not cleared. | K82, with `RolesTest.aRequestEndsThoughTheNetworkThreadIsBusy`; K135; K81, whose case `starved_box_answers_late` stays; K83, where fetches were still up to 4.5 ms late. |
| a4 | Dropped ranges, long waits, and channels that stand still | A dropped range: impossible. Waits by redirect: unchanged, and judged by reading to be no bug, since each request is answered within 7 s. Standstills: several fixed, some open, and some not reached. | K80, whose case `long_range_is_dropped` stays; K113. Fixed: K67, K68, K104 and parts of K69, K107 and K109. Impossible: parts of K69. Open: K65, K105, K111, and K35's three cases. Not reached: K73, K106. |
| a5 | Promise 3's exceptions | Clones: impossible until both are heard, and open for each hour after. Clocks' rates: the assumption stays, and no change was tried. A viewer that wakes, and grants beyond the slots: by reading no bug, since the box alone leases a slot. | K84, K129. `ClonesTest.ofTwoClonesThatNoSchedulerHearsTogetherOnlyOneEverLends` is expected to fail. [Leases](leases.md) has the design, and K60 what grants let a liar hold. |
| a6 | Disks and restores | Zeroed sectors, and credit written off unasked: fixed. Two old disks, and replays without the close's backup: impossible. Every copy lost, and so `recover` or a restore: outside the promise's assumption. | K6, K8, K9; K6, K24, K66, K141; K7. `LostDiskTest` and `LedgerRestoreTest` have the tests. |
| a7 | Work that is not paid | Overlapping totals, clones' receipts, overtaken proofs and late keys: fixed. Proofs over 30 s late, one router, stolen or lost keys, and over 64 later starts: impossible. The excess over the ceiling: a choice, and it stays credited. | K11, K13 to K17; K15 to K17; K54, K138. `ClonesTest.aReceiptIsPaidBehindAnyNumberOfLaterStarts` is expected to fail. |
| a8 | What the cap leaves out | Placement, enrolment and receipts: fixed up to half of the cap, but open while their senders are cut off from the origins. The kernel's own packets and retransmissions, and a cap of 0: impossible. The least rate above 0: a choice. Origins' datagrams to shards: not reached. | K85, K133, K88. `PlacementUnderCapTest.andForACrowdThatComesDuringTheCut` and the case `cut_control_enrols_past_cap` are expected to fail. Traffic between servers goes to no home. |
| a9 | The cap's assumptions | A removed scheduler, and a slewed clock: fixed. A hidden freeze, an untrue `--stopped`, and programs of 0.4.0: impossible. Systems other than Linux: not reached. | K87, K88, K89, K134, and `SlewedClockTest`. No machine was really suspended. |
| a10 | Silent drops, and refusals beyond the excess | Idle origins: fixed. An unanswered request for the directory: impossible. One world in sixteen, and an overloaded link with a long queue: open. Asks that a shard drops: unchanged; the viewer's own timer still ends each request. A home without UDP: not reached. | K98, K131; K90; K94, K95, whose tests in `SearchTest` and `OverloadTest` are expected to fail; K120. |
| a11 | 30 ms at p99.9 only; nothing at full scale | Not reached, but for a sixth of a region, which kept the five promises in the simulator | K93, K97. No whole region or full audience was run, and the slowest thousandth of decisions was not examined. Most figures are still those of 0.3.0; [three benchmarks](costs-of-0.6.0.md) were timed against 0.5.0. |
| a12 | The predictor's horizon; no hedging in a jam | Not a bug, by reading | Boxes are scored by the prediction, as promised; only one in a thousand leaves within a minute. In a jam a silent source is still replaced, and a race would only [lengthen the shared queue](backing-off.md). |

## Leads without an id

| Lead | Verdict | Evidence |
|---|---|---|
| A freed disk does not rejoin | fixed | [Entry](bugs/freed_disk_does_not_rejoin.md) |
| Health does not name a full disk | fixed | [Entry](bugs/election_hides_full_disk.md) |
| `control resume` on new hosts asks for a restart | fixed | `ReshapeTest.controlResumesOnNewHostsAndNamesTheNextStep`, written after the fix. [Entry](bugs/control_port_change_passes.md) |
| A server that restarts cannot pass a waiver on | left | A witness must not forget what it once said, and one that has only a peer's word may have. `control waive` can be repeated. |
| A middle admin token | fixed | [Entry](bugs/second_admin_token_is_forgotten.md) |
| The root of exFAT | fixed | [Entry](bugs/exfat_root_looks_copied.md) |
| Slewed clocks | fixed for the cap | `SlewedClockTest`; [entry](bugs/slewed_clock_passes_cap.md). Promise 3 keeps the assumption that it always had. |
| ChannelFrozen and NoOrigin | fixed | [Entry](bugs/two_alerts_stay_silent.md) |
| Watchers are not authenticated | fixed | [Entry](bugs/strangers_hold_up_commands.md) |
| The gateway tester's lead | Verdict |
| A new box gives an automatic stream its lowest rung | Reproduced at a load of about 500, for 22 s of 60; no fix was tried |
| The second URL names a file that the fallback lacks | [Fixed](bugs/fallback_is_offered_in_a_shortage.md) |
| Variants in other languages are mixed; sound is not compared | [Fixed](bugs/unsampled_rungs_are_mixed.md) |
| CMCD is taken for a token | [Fixed](bugs/cmcd_is_taken_for_a_token.md) |
| ffmpeg gets 404 after a redirect to an MPD | Not a bug: it does behind a plain server's redirect too. |
| A segment that has left gets the oldest map | [Fixed](bugs/automatic_stream_mixes_the_past.md) |
| `SaveTrack` saves ciphertext | Not changed. The library gives the published bytes, as its manual now says. |
| A leader that homes cannot reach | fixed | [Entry](bugs/leader_out_of_homes_reach.md) |
| The two races in `OpenRuns` | fixed | [Entry](bugs/paused_box_forgets_its_total.md) |
| A full disk at the operator's host | fixed | [Entry](bugs/full_disk_blames_the_ledger.md) |
| A folder that is restored in place | fixed for credit | K11's test rolls disks back. [New files are noticed](bugs/copy_between_volumes_unnoticed.md). Files that are written over in place, and a snapshot, are not, and set the month's count back. That is impossible to tell from a box that was off, and perhaps given a `chown -R`. |
| The ceiling's two minutes; a group that closes late | not reached | Either only holds pay for review. |
| A kill just after `usage` is set aside | not reached | It errs towards lending less. |

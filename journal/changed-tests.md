# Changed tests

A model that wrote none of the changes read every test and check that lost or altered a line between 32fec20 and 489eeafc, and the
adapted cases. This is a reading: nothing was run. Additions and mechanical changes to follow an interface are left out.

No seed changed, and no deadline was lengthened. One pair of limits rose, as a fix's recorded cost, and one property now covers less of the current code.

## Tests

| Test | Verdict | Reason |
|---|---|---|
| `LiveCdnTest`, two counts of requests | **Looser, for a fix** | They rose by 60 and 15, one for each segment, since [every segment is now looked at again](bugs/known_growing_file_cut_short.md). The old limits already held a look at every eighth, so about 7 and 2 of that was new slack. Since mended in part: the second now rises by 13. The first stays, as its count depends on threads. |
| `AccountsTest.marksOfAnyDepth...` | Covered less; mended | Its oracle called a skipped lease a repeat, which was the bug. It now runs only on accounts without gaps. The new property is exact, but has two depths and 52 grants, and no jump of the window. Since mended: `marksAndGapsOfAnyDepth...` has the same seed and workload with gaps on, and passes. |
| `AccountsTest`, four tests of restores | As strict | They now guard the replay of old logs. `ReconcilerTest` and `LedgerRestoreTest` test today's restore, and also require payouts to add up to balances. |
| `AdviceTest.aRequestThatThePlayerHasLeft...` | Was wrong; as strict | It required the false refusal. Now later requests must play, and the old one must bid lowest and end once. |
| `OriginsTest.aClaimShuts...` | Was wrong; as strict | It required a lone restarted origin to trust its disk. The old term is still refused; the new one must be refused first, and taken once confirmed. |
| `OriginsTest.bytesThatControlKnowsNothingOf...` | Was wrong; as strict | It required the deletion that lost data. The bytes must now stay and be counted. |
| `ControlServerTest.aBackupBringsBack...` | As strict | It gives `resume` where it relied on a timeout that was the bug. Its assertions are the same. |
| `RecallTest.whatOnlyTheLastServer...` | Was wrong; as strict | Its set-up raced a write to disk, and now waits for it. Its assertions are the same. |
| `LostDiskTest.replicaFoundedAgain...` | As strict | The replica no longer loads its snapshot. Nothing may be applied or logged, and the snapshot's bytes must stay. |
| `LostDiskTest`, the others | Stricter | They keep their waits, and also ask for the vote. |
| `LedgerClusterTest.twoGroups...` | Was wrong; as strict | It required 3 receipts in a balance of which 4 had been paid. |
| `LedgerClusterTest`, closing without payouts | Stricter | It asserts the new refusal, then the same payout. Its supporting code moved to `LedgerStories`. |
| `LedgerClusterTest.aReceiptThatComesAfter...` | Hid a bug; mended | It tried until a gap was credited, while new groups began with gaps off. They now begin with gaps on, and it asserts once. The wait remains only for a group that an earlier release founded. |
| `RunCreditTest.aBoxThatStartsAfresh...` | Stricter | The same assertion, before and after a reconcile. |
| `SharedAccountsTest` | Was wrong; as strict | It required cutting off a download that might be reading. An idle one must still be cut off. The unknown version is now 5. |
| `CdnTest`, `UrlsTest`, `LiveCdnTest`, segments' bodies | As strict | Each gained a byte that is no text, since text is now refused as media. |
| `KeyRotationTest` | As strict | It asks the origin for both keys' hashes in place of a listing, and requires none. |
| `OriginStoreTest`, `AdminServerTest` | Stricter | They skip less. |
| `OriginOverloadTest`, `BehindRoutersTest` | As strict | The same waits can now be interrupted. |
| `InForceTest`, `TestCluster`, `Stage`, `ScriptedTransport`, `MemoryCluster`, `Disks`, `ChannelTest`, `SaveTrack` | As strict | Set-up only. |
| Tags `real-time` and `whole-machine`, and timeouts | As strict | Tagged tests still run in CI, with less beside them. |

## Checks

| Check | Verdict | Reason |
|---|---|---|
| `CreditRule` | Stricter | An honest receipt may not be rejected, nor expire unpaid. One that the box's disk lost is judged as before. |
| `RequestRule` | Stricter | A pause puts a deadline off, where it used to excuse the request. |
| `RecordReader` | Stricter | It notices a last line that was cut in Hearthcast's own records. |
| The audit's `payouts.py` | As strict | `--accept-replays` names what `reconcile` did unasked. The rules are the same. |

## Adapted cases

| Case | Verdict | Reason |
|---|---|---|
| repeated_close_loses_credit | Stricter | It kills the ledger after the close's first file, which on the old code is the original trigger. `no-latest` leaves the original state on the new code. It also checks the first period, except under `no-payouts`. |
| reconcile_ignores_paid | Stricter | The same comparison, and a refused command can no longer pass for holding. |
| moved_origin_doubles_cap | As strict | It samples through the refusal and the move, with the same limit. An `apply` that succeeds takes the original path. |
| moved_origin_doubles_share | As strict | It measures after the refusal and after the move, with the same limit. An `apply` that succeeds takes the original path. |

The forms that give `--accept-replays` cannot run on 32fec20, which lacks the option, but would catch the bug's return.
Five other scripts had no original to compare with. The cases copied to `tools/known-issues` differ from their originals only in layout and
opening comment; top_rung_returns_late is new.

## Later changes

| Test | Change |
|---|---|
| `KeyRotationTest.everyKeyIsRetired...` | The thief's old certificate is tried as soon as it is retired, and no longer four commands later. The check needs the connection that the thief already has, which the server closes after 30 idle seconds; on a very busy machine it had. The assertion is the same, and earlier. |
| `DashTest.playsInDashJs` | See [its entry](bugs/dash_js_end_is_missed.md). |

## From 4365a818 on

Another model, which wrote none of the changes, read every test and rule that lost or altered a line, and the three earlier changes that
are listed first. It ran only what it mended. No scenario and no seed changed. Two changes were looser in part, and were put back. Three stay looser, each for a fix, and one is lighter.

| Test | Verdict | Reason |
|---|---|---|
| `RolesTest.aReplacedEditionHasNoFallback...` | Was wrong; as strict | It required an old edition to get back a folder that held a later one's files. It still compares all three editions exactly. |
| `LedgerClusterTest.aReceiptThatComesAfter...` | Stricter | One try must do. The loop moved to a new test of a group that an earlier release founded. |
| `SourceBytesTest.aMissingLastDashSegment...` | **Looser** | It asks for a notice where it asked for a refusal. The refusal [turned away ffmpeg's own output](bugs/ffmpeg_dash_is_refused.md), so it cannot return. 32fec20 gave neither. The notice must name the file and the time. |
| `LiarsTest.faintPraise...` | Looser in part; put back | It gained "plays", but gave the lease 4 s in place of 27 ms. It now asks for both. |
| `AllowanceTest.aBoxThatStartsWithAWrongCalendar...` | **Looser in part** | Its first form, never released, gave a box with a wrong calendar each new month on a server's word alone. That let [one wrong server](bugs/wrong_calendar_resets_limit.md) give every box a second allowance, so it cannot return. The box's own calendar must now have the month. The bound on bytes is as strict, and a new test has the wrong server. |
| `ShownMpdTest.aChannelThatIsPublishedAnew...`, first form never released | Looser in part | The old period must have gone once the new has 36 s, not 30, since it now stays until players can learn of its end. The comparison is still exact. |
| `LiveAdsTest.anEventsWindowSlides...`, first form never released | Lighter | It polls after every 50th segment, and not after each, which took 100 s on a busy machine. It has no fault, and its assertions are the same. |
| `LiarsTest.givingGrantsUp...` | Stricter | Twice the rounds, against the same limit. |
| `OldDirectoryTest.aRevokedHome...` | Was wrong; as strict | It required a guess that [blamed outages on a revocation](bugs/undone_revocation_blamed.md). Nothing may play, as before. `HomeDirectoryTest.aHomeKnowsOfItsRevocation...` holds a real home to knowing the reason. |
| `HomeTest.aViewerDoesNotBlame...` | Stricter | 301 ms in place of 1 s, from one transfer. The box claims twice the speed and sends 10 chunks a turn for 6, since its range is now the whole segment. The silences are as long. |
| `LeasesTest.oneHomeCannotHoardSlots` | As strict | Its set-up moved to a method. |
| `OverloadTest`, `Bottleneck` | Stricter | The whole squeeze is held to the limit too, and an opening costs 8 packets for 1. |
| `SearchTest.aMarkIsMissed...`, `WorldSurvey` | Stricter | The marks rose from 98% to all worlds, and from 80% to 95%. |
| `LeftoversTest` | As strict | It follows the product, which keeps a replaced edition for 3 hours, and still tries the minute on each side. |
| `ControlServerTest.anOriginThatMayStillBeServing...` | Was wrong; as strict | It required a move on a refused connection, which a firewall also gives. Two more tests ask for the refusal. |
| `InForceTest` | As strict | It gives `--stopped`, which every move of an origin now needs. Its assertions are the same. |
| `OriginsTest.aSegmentThatRots...` | As strict | Each try takes a new viewer, since one keeps to its origin and might never meet the damage. Every play must still be right, within the same wait. |
| `LibraryTest.eachFolderWithAManifest...` | Was wrong; as strict | It required a playlist that nothing lists to be skipped. The master now lists it, and a new test has the unlisted one. |
| `KeyRotationTest.everyKeyIsRetired...` | As strict | The same refusal, sooner. |
| `DashTest.playsInDashJs`, `player.html` | As strict | dash.js's own word now counts as the end, but the clock must also have passed 2.9 s. |
| `CheckerTest` | Stricter | The same record must fail, with a message that counts the leases. |
| `DrillTest`, `FallbackTest`, `PilotTest`, `IdentityFileTest`, `PeerPathTest` | Stricter | More assertions or cases. |
| corrected_calendar_loses_month, adapted | As strict | The next month now comes for the schedulers too. Its check is the same, and the old box that it dropped was never judged. |
| Nine tests that were expected to fail | Stricter | They must pass now, with the same bodies. |
| `SchedulerWatchTest`, `DashboardPageTest`, `HomeDirectoryTest`, `OriginHealthTest`, `ControlStateTest`, `OpenTitleTest`, `NumberingTest`, `AllowanceTest`, `Stage`, `MemoryCluster`, `Processes`, `ScriptedTransport` | As strict | Set-up only. |

| Check | Verdict | Reason |
|---|---|---|
| `check`'s credited leases | Looser in part; put back | Each must now have been held, but frozen holders were excused without number. The old limit of 1% on the total applies again as well. |
| The audit's `credit` and `paid_for_verified` | Stricter | No receipt may be rejected or expire unpaid, and nine in ten proofs must be paid for all leases. |
| The audit's `credit_is_earned` | Stricter | The floor is the higher of the old one and a new one. Every export is judged, and the last against no more than before. |
| The audit's spoiled copies | Stricter | They are spoiled by less, and there are more. |
| `standby_takes_over`, `tools/two-sites` | Stricter | Every wait is judged. The one site that is excused until a cut ends was judged only by its last wait before. |
| `tools/homes` | Stricter | Twice the viewers, a shorter warm-up, and goodput as well as bytes sent. A longer route is measured over 15 s, as at first, and not 20. |
| `tools/shortage` | Stricter | No player's stall is excused. |

The new tests were read for what could fail by chance.

| Test | Change |
|---|---|
| `LiveFieldTest.aRepresentationWhoseSegmentHangs...` | It gives a second request 300 ms, and now has to pass, so it is tagged `real-time`. The limit is the same. |
| `LiveTimelineTest.aWindowThatNeverSlides...` | It opens 250 connections at once to a server that queued 50. The rest would be tried again after 1 s and 3 s, against the publisher's waits of 2 s and 3 s. `Cdn` now queues 1,024. |
| `LiveAdsTest.anAdWhoseMapOrKey...` | Its forbidden host was a port that the test did not own. It is now a second `Cdn`, which must be asked nothing. |

## From 7e5e1295 on

A third model, which wrote none of the changes, read every test and tool that lost or altered a line up to 8e72c965, and ran none. No limit or deadline of a fault test
became looser. One case lost a seed, which was put back. One test that was expected to fail passes with another story.

| Test | Verdict | Reason |
|---|---|---|
| `ControlStateTest.aSecondRestoreStartsAboveALargeLibrary...` | **Another story;** as strict with a new test | Only its second restore is blind now, and it must skip 200,000 ids, not 10,000. With both blind, the first may no longer give out 10,000 ids in ten minutes, which `aBlindRestoreGivesOutNoId...` requires. With neither blind, the first story [is still open](bugs/title_id_used_twice.md), and `aSecondRestoreAmongServersOnDisks...` has it with the same figures, expected to fail. |
| `ControlStateTest`, the others | As strict | They say whether a restore is blind. The assertions are the same. |
| `RolesTest.aBoxWhoseDiskIsTooFull...` | Was wrong; as strict | Its full disk was a folder in the way, for which [the cache must now stay](bugs/read_only_disk_loses_cache.md). It gets a real ENOSPC, and so runs only on Linux. |
| `AdminServerTest.whatACommandShowsOneServer...` | Stricter | It must pass now. With no header to show, it proves little by itself, so a new test tries the certificate and the stored hashes. |
| `LiveCdnTest.soHasTheTrackOfARung...` | Stricter | It must pass now, and has two more assertions. |
| `OriginOutageTest.aRequestWaitsForAnOriginThatIsRestarting` | Stricter | Shards now lose the origin too, for the same 12 s. |
| `MonitoringTest.theDemoStartsWithATinyCap...` | Was wrong; as strict | It required `purge` to succeed [while the origin was dead](bugs/silent_server_lacks_revocation.md). The purge must now be reported as stored, and what follows is the same. |
| `InForceTest.onlyAnIdThatWasGivenOut...` | As strict | It starts the servers that `revoke` now needs. A new test has them silent. |
| `OriginsTest.aTitleInPlaceKeepsItsEdition...` | As strict | It takes a new client after an origin's restart. So it no longer shows that the old client finds that origin again, which it never asserted. |
| `OverloadTest` | Unchanged | A test of short queues came and went with [a fix that was undone](bugs/sudden_squeeze_refuses_all.md). The one that is expected to fail is as it was. |
| `ShownMpdTest.theWindowStaysDeep...`, first form never released | As strict | The period ends at 29.5 s, not 30, [as the fix now has it](bugs/long_outage_freezes_dashjs.md). The comparison is still exact. |
| `DirectorySyncTest`, `HomeSourcesTest`, `ShownMpdTest`, `OriginsTest`, `TwinsTest`, `TwoOrigins`, `Puppet`, `ScriptedTransport` | As strict | Set-up only. |
| `tools/known-issues`, top_rung_returns_late | A seed was replaced; put back | 930772 took the place of 910719, which is fixed. It now runs both, beside 910533. While the others fail, its exit status cannot show that 910719 has come back. |
| `tools/known-issues`, removed cases | Fixed | Each fix has a JUnit test. The support files went with their last users. |

| Adapted case | Verdict | Reason |
|---|---|---|
| lagging_calendar_resets_limit | **Other timing;** as strict | The month turns after 100 s, not 30, so that a busy machine starts the box in time. The lag, the load and the limit are the same. Its form for the box's own calendar kills the box, where the original stopped it, and starts it before the turn. |
| moved_origins_freeze_live | As strict | It gives `--stopped`, which every move of an origin needs. |
| moved_origin_gets_no_share | As strict | It no longer waits for the moved origin to be healthy, since one without a share now says that it is not. Its check is the same. |
| first_build_period_writes_off_new_group | As strict | If `reconcile` asks whether the period was closed after the backup, it gives the true answer. Its checks are the same. |

token_upgrade is no adaptation: it is a shorter script with the name of a tester's, and does not stand in for that one. Six others have no original to compare with.

The tests that were added since e04b115a were read for what could fail by chance.

| Test | Change |
|---|---|
| `HomeSourcesTest.aLookUpDoesNotWaitForControlsSilentHosts` | It has 3 s, of which up to half are fixed waits, so it is tagged `real-time`. The limit is the same. |

Three later changes were read by a model that wrote none of them.

| Test | Verdict | Reason |
|---|---|---|
| `SourceBytesTest.aPackageThatIsEncryptedAnewBeforeAnySize...`, never released | As strict | It moved to `KeyChangesTest` with three more rows. It required a refusal, and now requires the new key's playlist with the new bytes. Either rules out the old playlist. |
| `LiveChangesTest.aTopPlaylistThatBecomesAMediaPlaylist...` | Unchanged | Its fix was undone, so it is expected to fail. |
| `DrainedShardsTest` | As strict | Set-up only. |

The changes from 46c8aef0 to 3f83e226 were read by a model tester of the operator's tools, which wrote none of them. Those that only lost their mark, or gained rows or assertions, are left out.

| Test | Verdict | Reason |
|---|---|---|
| `KeyChangesTest.aPackageThatIsEncryptedAnewBeforeAnySize...`, never released | **As strict on bytes, weaker on availability** | It is now `aKeyThatChangesOnceJustAsThePackageIsFirstReadRefusesItOnce`. The first `publish` must be refused, and the old assertions are made of a repeat. That source looks just like one whose playlist is replaced before its segments, [which gave wrong bytes](bugs/second_reading_publishes_slate.md). |
| `RecallTest.aServerOrHomeThatWasAway...` | **Weaker in one respect** | It gives `control resume`, so it no longer shows that control resumes by itself with five empty servers and one away. [The fix](bugs/restored_control_undoes_cap.md) removes just that. Its assertions are unchanged. |
| `RecallTest.aLoweredCapHoldsThroughARestoreWhileTheOnlyServer...` | As strict | The absent server returns before the old assertion, but control must first give no listing for 10 s. The origin's cap is not read during that wait. |
| `SourceBytesTest.anErrorTextIsNoKey` | Stricter, with other input | It gained two texts. Its key now names the identity format, where it named none. |
| `OriginUploadsTest`, `HttpSourceTest`, `KeyChangesTest.keyed` | As strict | Set-up only. |

Those after 3f83e226 were read by models that wrote none of them.

| Test | Verdict | Reason |
|---|---|---|
| `ShownMpdTest.aHoleThatAnOutageLeavesLiesBetweenPeriods`, never released | **Replaced** | It was expected to fail, and asked for [a remedy that was the wrong one](bugs/players_freeze_after_outage.md). Its successors left out its input, a window that has jumped, so `aWindowThatHasJumpedEndsTheOutage` was added. None runs a player. |
| `ShownMpdTest.anEndedChannelThatCountedFrom1970...` | As strict | The true length is due 3 s later, after the closing MPD. Its update period of 0.5 s keeps the other times; a publisher writes 1 s or more. |
| `LiveAdsTest.aMapKeepsItsOwnKeyAfterARestart` | As strict | The same check, 20 s later, since the old run is now kept for a while. The playlist during that time is not checked. |
| `HungOriginTest.anUploadLeavesADiskThatHangsWhileTheTermIsConfirmed`, never released | As strict | It failed once, probably because its index had not reached the second origin. The index is now stored at both. Its fault, limit and assertions are the same. |
| `InitializationTest`, `TemplatesTest`, `MemoryCluster` | As strict | More rows and assertions, and set-up. |

| Adapted case | Verdict | Reason |
|---|---|---|
| library_misses_second_init | Stricter | It reads every file that `SaveTrack` now writes, and demands exactly the film's pictures and the logo's. The original reads only the first, and so still breaks. |
| repeated_close_loses_credit, a third copy | As strict, if all four forms are run | Its last check is the original's. Only one form keeps a real crash, and only another surely reaches the repeated close unrefused. |

## 0.5.0

The designs of this release changed many tests. Their authors list them here. Few were run again on 0.4.0. [A second reader](second-reading.md) has since judged them.

### Nonces

- FenceTest: asserts that `confirm` is false for old disks (true on 0.4.0), and true once one vouches. OriginsTest.aClaimShuts...: after both restart, the term stays unknown.
- ControlStateTest: the two tests of title ids after a second restore, and the title half of blindRestoresOfTwoBackups..., are replaced by OriginUploadsTest.noHomePlaysTheOldBytesOfAnIdThatARestoreGivesOutAgain (bytes played), with ReusedIdTest, DiskCacheTest, GatewayTest and AssemblyTest. The homes' half is kept and passes. aSecondRestoreOfOneBackup... asks for 60,000 serials in a minute, not 1,000,000 (the calendar's rate). aBlindRestoreGivesOutNoId... and TitlePaceTest went with the ceiling.
- OriginUploadsTest: the three aDraft... tests became noHomeGetsTheFirstRunsBytes... and aResumeKeepsWhatMatches.... Resumes there and in OriginsTest are judged by the file being the same file, not by the id.
- RecallTest: `resume` states a cap; the old-disks test expects a refusal and then the low cap; two tests now expect the stated cap to outlast a late server's; the moved-server test starts every server; the Quorum test went; the doubted-draft test became aLateServerPurgesNeither...; the ceiling's test keeps only the skip.
- SegmentsTest has an empty catalogue; constructors in FileSenderTest, OpenTitleTest, KeyRotationTest, ControlServerTest.

### Programmes

- Deleted with their mechanism: `NumberingTest`, `NumberingFileTest`; `ShownMpdTest`'s seven layout and file tests, `anEditionThatCarriesOnIsSentAsPublished` and `anEndThatNobodyWatchedIsStaticAtOnce`; `GatewayRestartTest`'s three MPD tests and its damaged-file test. What they guarded is in the new `HandoverTest` (random takeovers never go back or reuse a number; rungs alike; IVs; an MPD's times and ids; a box's restart).
- `ShownMpdTest`: the rest call `ShownMpd` directly. Its two marks are gone: one test passes, and the other became `ChannelPlayerTest.onlyThoseWhoWatchedAnMpdGetItsEndInTwoSteps`, since a watcher is now known by its URL.
- `GatewayRestartTest`: asserts that the new encoder's first segment is number 10 behind the old window, where the gateway had cut the window there. W12's mark is gone.
- `ChannelPlayerTest`: five marks gone. The lone-playlist and MPD tests follow the redirect and the `Location`. Three "keeps its numbers at an end" tests became one. `aViewerOfTheNextProgrammeDoesNotSetALonePlaylistsNumbersBack` was merged into the lone-playlist test. The two tests of following a running channel into a recording now are one that expects 404 (the design). Two tests of a replaced publisher's end keep it from being fenced, so that they still reach that end.
- `MemoryCluster.get` and `RunningDemo` follow the redirect. `restartGateway` takes no folder.

### Private names

- `SourceSecretsTest`: rewritten. The tests of guessing (probes, scrubbing, looks of folders) went with it. A plain-word token is now tried in 26 places of a playlist and 13 of an MPD, on demand and live, against the whole index. The three tests of A3 are among those places; the abbreviations test is `publicUrlsPassAsWritten`.
- `KeyChangesTest`: rewritten. The second reading is gone, and sources with stamped, unreadable keys are now refused or need the flag. W7's test keeps its name and body.
- `SourceBytesTest`: W5's and the moved host's tests lost their marks. Five tests of key stamps and one of digest names are deleted; two new ones check samples and a late replacement. The `$Time$` test asks by time.
- `HttpSourceTest`: the two tests of the second reading became one of the refusal.
- `StandbyTest`: W19's test cannot pass as written, since a published segment never changes. It now asserts the notice, the gateway's whole file, and that the next such file is whole on its track. `LiveTest`'s test of settling now has the second file grow after 1.9 s, which 0.4.0's 600 ms would publish cut short.
- `LiveTimelineTest`: W10's lost its mark; the stored opening needs the flag; one new, for an ad that becomes the first period.
- `FreshUrlsTest`: the signature in a name lost its mark; "another film" now lists another number of files, since files are found by place; one new, for a changed order.
- `PackageStage.edition`, `CdnStage.start`, `CdnTest` and one of `UrlsTest` use `--public-urls`, since they ask for files by name. Most of `LiveCdnTest`, `LiveTimelineTest`, `UrlsTest` and `FreshUrlsTest` run private.
- `SteadyReadingTest`: only the constructor. New: `ListedTagsTest` (seeded).

### Structure and the index

- Marks removed, bodies unchanged: `TemplatesTest.noPartOfTheMpd...`, `aRepresentationWhoseIdBegins...`, `SourceBytesTest.anErrorTextOfAKeysLengthIsNoKey` (its helper now serves a really encrypted segment).
- `LiveCdnTest.anErrorTextIsNoInitialization`: the first `start` is now refused and is tried again. Its assertions stay.
- `LiveFieldTest`: the marked test and `anUndatedRungThatIsAMomentLateStandsIn` became rows of `undatedRungsStandInOnlyIfTheirTimestampsAgree`, with real TS. One more covers unreadable timestamps.
- `ChannelTest`: three tests that assert a lower rung give their encoder dates, since its segments have no timestamps.
- `TemplatesTest.periodsThatEachListAllOfAFile...`: two rows' third offset went from 3 to 4 (at 3 the MPD plays a second again, which is now a stretch of its own). `0:0123 2:23` is now played once; `0:0123 0:23` keeps the old guard.
- `SourceBytesTest`: `aKeyMayBeText` serves a segment that the key decrypts. The row of 16 printable bytes as subtitles went (`FormatTest.ciphertextAndKeysPassHoweverShort` covers real ciphertext). `SourceSecretsTest.KEY` is no longer printable.
- `HttpSourceTest.anErrorPageIsNeverTakenForTheFile` goes by role, not by name.
- `Cdn.media` is unchanged: bytes that are no text still pass (journal/accepting-by-structure.md).
- New: `FormatTest` (with the fuzzing), `FormatsTest` (ffmpeg and Shaka Packager over HTTP), six in `StretchesTest`, two in `LiveCdnTest`, one in `TemplatesTest`.

### Migration

- Lost `@ExpectedToFail`, unchanged otherwise: ControlStateTest.aDiscardThatTwoPublishes..., aTakeoverThatFollows... (its call of the deleted pre-check went), InForceTest.setAndApplyFail..., LedgerRestoreTest.anEarlierReleasesBackupOfAnotherCluster..., ProvenanceTest (renamed directoryOfAnotherClusterIsRefusedEvenWithoutItsClusterFile).
- Rewritten around the migration: AccountsTest (D2, now aMigratedGroupCredits...), ReconcilerTest (D3, D4). D3's refusal is in SharedAccountsTest.
- Now migrate first: OldControlDataTest, LedgerClusterTest (two), LedgerRestoreTest.anEarlierReleasesUnreconciled... (also needs `--accept-loss`; same exports), SharedAccountsTest.
- ProvenanceTest.newClustersShareNoLineage: the foreign folder is now refused at the start.
- Deleted with their mechanism: ControlServerTest.noEntryIsStoredThatWouldStopAReplicaOfAnEarlierRelease; RejoinTest's short standing.
- `Commit` and `Announce` became `Publish` and `Load`, and `Discard` of a replaced edition `Expire`, in ControlStateTest and RecallTest. PilotTest, ReshapeTest and one InForceTest pass `--allow-silent`.
- New: MigrationTest, OldLogsTest, LogHistoryTest, ControlStateTest.aCommandIsCheckedWhereItIsApplied, two in ReconcilerTest. Fixtures written by 7f3e2e9b are in server/src/test/resources/hearthcast/server/migrate.

### The cap and second copies

- OriginTest.aFullCapIsKept...: lost `@ExpectedToFail`; also asserts that viewers and greetings both get some.
- OriginUploadsTest.anOriginThatIsFullOrDown... (renamed ifOneCopyIsEnough...), OriginsTest.aTitleIsWholeOnTheOriginThatIsLeft... and aTitleInPlaceKeepsItsEdition...: ask for one copy, since an origin is down.
- ControlServerTest, RecallTest, RolesTest, OperationsTest, tools/audit/payouts.py: expect the origin's share less the directory's. The first two lower the cap to 1,000,000 B/s, since 1,000 now leaves origins nothing.
- HomeDirectoryTest, DirectorySupplyTest: their stand-in directory has a real cap and not 1 B/s.
- New: DirectoryUnderCapTest (real-time, 20 s), DirectoryShareTest, IntakeTest, three in OriginUploadsTest, one in OriginsTest.
- Adapted: homes/slow_store_never_plays (only `--public-urls`).
- OldControlDataTest: the exact version is now asserted on the replayed state, since a leader at once asks origins to make room; it also asserts that the directory is granted nothing yet.

### Homes

- TwinsTest.copiesAtDifferentShards... and CreditTest.aTwinAtAnotherShardExpiresNoReceipt became box's CopiedFolderTest. Run on 7f3e2e9b it fails with 4 slots for 2, and 2 receipts credited of 3.
- PeerCongestionTest.aViewerThatLiesAboutDelay...: lost @ExpectedToFail only.
- Signatures only: RolesTest (Lender), IdentityFileTest (Stored), LoopTest (sendNear became sendWithin on sockets).

### Players

- `HandOverTest.aBrowserLeavesTheTop...` (first two paces are now 0), `withoutAShortageABrowser...` (same limits, at the fifth segment), `GatewayTest.aShortageSlowsTheHandOver...` (same limit, at the third): starts are unpaced.
- `PlayerTest`: FFMPEG is DESKTOP, with three more agents. `DashboardPageTest`, `PlayerPageTest`: cases added.
- New `ThinLineTest`, `TelevisionsTest` and two pace tests were seen to fail on 7f3e2e9b. The new gateway, `Guides`, `PeerPathTest` and screen tests were not run against it.

### Later

- `ChannelPlayerTest`: three tests used a ladder's rung as their lone playlist, and now publish a real one. A player that starts at a rung has no programme, so the first would fail as it was.
- `LiveFieldTest`: rungs whose timestamps cannot be read are linked but unproven. `FormatTest`: a 24-byte key that decrypts nothing does not fit.
- The two tests of what are now limits went: a liar's 30 slots, and a revocation among old disks.

### Cases on real processes

Of the 85 in `first`, 81 held as they are. Four held as adapted copies, which no second reader has judged.

| Case | Change |
|---|---|
| ranged_files_mixed_up, failed_move_breaks_title, publish_leaves_one_copy | `--public-urls`, since they ask for files by the source's names |
| repeated_close_loses_credit | It kills the ledger at the close's first file, whichever that is. The original cannot run on 0.4.0 either. Only its default form was run. |

## Totals

[One receipt now covers a grant](totals.md). `BoxFaultTest` and the audit's `paid_for_verified` demanded a receipt for each proved lease, with its bytes. They now demand that each lies in a receipt whose
bytes are exactly those proved in its range. `GrantsTest` counts bytes where it counted receipts. No timing, workload or seed changed.

A second reader, a model, judged these. Two were not as strict as before, and are now.

| Test | Verdict | Reason |
|---|---|---|
| `GrantsTest.transfersOutlive...` | Stricter | It demands the exact bytes, at the box and at the ledger, where it only counted receipts. |
| `BoxFaultTest` | As strict, once mended | A lease could lie in two receipts, and so be paid twice, unnoticed. It may now lie in only one. A range's bytes also count the proofs that a cut swallowed, since an honest total makes those good. |
| The audit's `paid_for_verified` | As strict, once mended | It passed a receipt named after a lease that was never proved. The `credit` rule still held each receipt to one segment, and so failed honest totals; that bound is now on each lease. Tried on seven made-up records, not on a drill. |

## hls.js and automatic streams

`BrowserTest.stepsDownInAShortage...` waited for the third of three levels, but hls.js now plays the automatic stream, a fourth. The test now takes the word that the rungs can be mixed out of the index,
which leaves it as 0.4.0 wrote it. Its video, buffer, limits and assertions are unchanged. The new `doesSoOnAnAutomaticStreamToo` goes through the same steps on the automatic stream. Its rungs differ in size,
so the decoded picture shows which is on screen. In both, the stand-in cluster answers at once, so neither covers the wait for a late top rung.

## Changed with their designs

| Test | Change |
|---|---|
| `RecoveryTest.aSecondInARowDoes` | It tested the deleted rate estimate, and is now `boxesThatTogetherAreTooSlowForAStartDo`. |
| `RecoveryTest.aPlayerThatCannotReadAheadClimbsBack...` | Transfers break for 2.8 s, since 1 s no longer steps down. The time to climb back is the same. |
| `RelaysTest.aRelayCatchesUp...OnlyOnSpareSlots` | It has 200 viewers. Up to 150, relays catch up at full rank. |
| `PeerPathTest` | A narrow path now really drops wide datagrams, and two tries may be wide. The limit is 1,450 bytes. A replay waits 20 ms, as its original was still on its way. |
| `ChangingTitlesTest` | It leaves the new index track out of the ladders that it shuffles. |
| `LiveCdnTest`, `LiveFieldTest` | A long window is listed whole. |
| `DirectoryUnderCapTest`, `HomeDirectoryTest`, `PagesTest` | They speak the new poll. An unknown name no longer times out while a home is behind. |
| `MonitoringTest` | The demo's page may play an automatic stream. |

## 0.6.0

A model that wrote none of the changes read every test that lost or altered a line between a43c4f28 and 630c1233, and the adapted cases. It ran the tests that it mended.
Additions and mechanical changes to follow an interface or a format's version are left out. No seed, workload or limit of a fault test changed.

| Test | Verdict | Reason |
|---|---|---|
| `SmallFileTest.aFileOfAnotherUser...` | Weaker; mended | It called only a helper that touches no file, so "left as it is" could not fail. A process that may not read the file now calls `read`. That fails if `read` skips the refusal. |
| `AccountsTest`, two properties with a `switch` | Weaker; mended | They ignored the new outcomes, so a lease could be acknowledged as `OVERTAKEN` and not credited. That now counts as credit, and `PARTLY_CREDITED` fails. |
| `AccountsTest.aLeaseOfARunIsARepeatOnlyIf...` | Weaker; mended | It took `OVERTAKEN` for `FRESH` everywhere. Only its blind starts need that. |
| `AccountsTest.noLeaseIsCreditedTwiceInAnyMix...` | As strict | Both fresh outcomes must be unique and counted. |
| `LogRepairTest`, torn writes | As strict | A torn write was never acknowledged, so the mark is below it. The same entries must stay. |
| `LogRepairTest.anyFlippedBitBefore...` | Covered less; mended | With a mark, any short log is a loss. It now also flips each bit of a log without one, as every replica has at its upgrade. |
| `SourceSecretsTest`, three tests of copied keys | Were wrong; mended | They required that a private source's key be copied unasked, which was the bug. Now each folder is refused, live too. The new test let a key be stored twice, and no longer does. |
| `SourceSecretsTest`, the others | As strict | `noHomeLearnsAToken...` asks for the copy that it used to get. A guarded key is refused both ways. |
| `HomeSourcesTest`, two tests without control | Were wrong; mended | They required a stale scheduler's denial. Returning null had implied an answer within 3 s, which the second now measures. The first had stopped requiring the old title before any look-up, and does again. |
| `OpenTitleTest.theLastLiveIndexIsServed...` | Was wrong; stricter | It required an old index for ever while a newer one failed. Both halves now have a test. |
| `DirectorySyncTest.aSchedulerWhoseDiskMayBeOld...` | Was wrong; stricter | It required service on the word of old disks. Now all of them together are not enough, in the same 4 s. Starting without control is tested with a server that has heard it, and in `WaiveTest`. |
| `SourceBytesTest.aLongFileWithANewETag...` | Stricter | It is refused by default, and both old demands hold under `--source-varies`. |
| `OriginUploadsTest.noHomePlaysTheOldBytes...` | Stricter | It asks for the new edition by the id that the library gives, and the old key must be refused. |
| `LiveFieldTest.segmentsWaitForTheirNewMap...` | As strict | The 404 keeps the publisher's new probe of a query from using up the one failure. |
| `KeyRotationTest.everyKeyIsRetired...` | Stricter | The master key is retired too, before the same assertions. |
| `RecallTest.aRestoreThatNoServerCanTellOfIds...` | As strict | It gives a nonce, and a new test requires the refusal without one. |
| `InForceTest.aPurgeThatIsKilled...` | Raced; as strict | The repeat runs inside the first command's wait, and must find its note. |
| `DemoTest`, no key on a box's disk | Raced; stricter | It reads again if a file moves, and must find some files. |
| `DirectoryUnderCapTest` | Raced; as strict | Bytes are dated by the limiter's own reading of the real clock, and not by a later one. The bounds are the same. Calls that the test itself interrupts no longer count as refusals. |
| `BrowserTest`, two tests of a shortage | Same limits, on a quieter machine | They hold a browser to a time, and so gain the tag `real-time`. |
| `ReleaseTest.theBoxArchiveJoins...` | As strict | Its data folder now has the name that broke the launcher, and exists beforehand. |
| `OriginUploadsTest.aPublisherWhoseFile...`, `OriginsTest.bytesUnder` | Raced; as strict | They copy and count the same files, and no longer fail when a running origin moves one. |
| `DrillTest` | As strict | Only the messages changed. |

| Adapted case | Verdict | Reason |
|---|---|---|
| old_publisher_id_twice | As strict about wrong bytes | It accepts a refusal that lists nothing, as the case's note proposed, and never in the control. Any failure of the old publisher passes for that refusal; `RecallTest` requires its message. |
| old_publisher_sets_numbers_back | **Weaker** | It accepts 404 and a new start, where the original requires that numbers carry on at the player's URL. It shows that a player is no longer left standing. It does not show the promise kept, so the original is still open. |
| origin_moved_by_name_doubles_cap | As strict about the cap | It measures the cap twice. It requires half the cap in use only the second time, after `apply --stopped`, since the replacement now waits for that. The same load runs throughout. |

### From 1489b13f to 7a72aa66

Two model testers that wrote none of the changes read them, and ran nothing. Tests whose helpers were only split or given neutral arguments are left out.

| Test | Verdict | Reason |
|---|---|---|
| The placement bench's `wrong` | Looser; mended in part | One dropped datagram forgave every missing order, and now forgives one. An order may still come later than the old 1 s, which `MixedRoutersTest` checks in virtual time. |
| `LiveChangesTest.aTopPlaylistThatBecomes...` | Weaker in time | It wanted the playlist six segments after the variants stopped, and then waited for up to 1,000 steps. |
| `SuccessionTest.throughLagLoopsGaps...` | Other input | The pause that one failing seed had been given is out. No restart had downtime any more. |
| `LeaseWorld` | Narrower | Every origin claimed a seat, so none was like one of 0.5.0. |
| `CloneStory` | New | It compares sums, so a lease that is paid twice can hide behind one that is past telling. It has one box, and no `--paid`. |
| `RunCreditTest`, two of late proofs; `LiveCdnTest.aLongWindow...` | Were wrong; as strict | They pinned a dropped proof and the gaps. The old inputs are kept. |
| `CreditTest.aBlindStart...`, `ClonesTest.aBoxThatCannotRead...` | As strict | More starts reach the same bound. |
| `ChannelPlayerTest.aPlayerIsNotThrownBack...` | As strict | All origins answer before the late end, which now needs them. |
| `StretchesTest.anEarlierTitleThatIsMisread...` | As strict | Its old input is now read rightly, and has its own test. |
| `RecoveryTest`, `CopiedFolderTest`, `LedgerRestoreTest`, `AuditTest`, the audit | Stricter | |
| Drills' cap | Stricter | But placement is not recorded, though the cap now covers it. |
| `PlayedTest` | As strict | Its new expected failure demands the opposite of the same helper, so a fix has to tell the two apart. |
| old_publisher_sets_numbers_back, adapted again | **Weaker** | It still accepts 404 and a new start, so the original stays open. |

### From 7a72aa66 to 6e677976

A third model read these, and ran nothing.

| Test | Verdict | Reason |
|---|---|---|
| `SmallSharesTest`: homes that meet at one origin, a segment too much for one, origins that shards cannot hear | **Weaker** | "Every segment plays" is now expected to fail for three of the four groups of homes (50, 60, 70) and in the other two tests. The three groups share one test that stops at the first failure. Loads and limits are the same; asking a second origin was taken out of the product. |
| `ShownMpdTest`: tuning in during an outage | **Weaker** | The box now sees the MPD 30 s earlier too. A box that first sees it during the outage is no longer checked; that freeze is a known issue again. |
| `LeasedCapTest`: the cap under any faults | **Weaker in coverage; fault workload changed** | Same 300 seeds, timing and limits, but origins now never claim a seat (as in 0.5.0), where they always did. Origins that claim lose this run with 1 to 7 origins. |
| `LeasedCapTest`: origins stand back; `LeaseWorld` | As strict; fault workload changed | Same seeds, timing and limits. Adds runs with 4 and 5 origins. In a fifth of the seeds, every other origin now claims no seat. The model also drops lapsed surpluses. |
| `ShownMpdTest`: calendar ahead | Replaced | The code no longer takes an age from the calendar. A new case in `ChannelPlayerTest` is about a calendar that is ahead. |
| `LiveChangesTest`: two changes of top playlist | As strict; timing changed | Same checks without the final wait, but the publisher's tasks now run inline, so these two no longer meet thread races. |
| `ControlServerTest`, `RecallTest` (four restores) | As strict; new behaviour | Checks are still exact. They now expect titles published after the backup to survive. |
| `CdnTest`, `SourceSecretsTest`: keys | As strict; new behaviour | A fetched key now needs `--copy-keys`. Refusal and copied bytes are both checked, with the new wording. |
| `FormatsTest`, `SourceBytesTest`, `LiveFieldTest` | As strict | They now ask for keys to be copied; checks are the same. |
| `OverloadTest`, `CommandLineTest` | As strict | Only wording changed: an expected failure's reason, and an error message. |
| `RerunTest`, `HomeSourcesTest`, `AnswerTest`, `TestCluster`, `MemoryCluster`, `Street`, `CdnStage`, `PackageStage` | As strict | Helpers were extracted or extended; existing cases keep their values. |
| `SuccessionTest` | Stricter; fault workload added | The same six seeds run as before, and again with the encoder down for three segments. |
| `LiveAdviceTest`: climbing while the cap is free | Stricter | It was expected to fail and must now pass. |
| Adapted `restart_leaves_past_as_gaps` | Stricter | Same workload and waits. Unread segments count as gaps too, and 8 s later the first 200 must play with the right bytes. |
| Adapted `mpd_first_cuts_hls_past` | Stricter | The old check stays, and every listed segment must also answer 200 within eight tries. Bytes are not compared. |

Since then `LeasedCapTest` runs its first test with and without seats, and the fourth group of `SmallSharesTest` is expected to fail too.
The two cases were adapted since the originals count gaps, which an unread past no longer has.

`OperationsTest` waited for a revoked box's datagrams to be refused. A box that hears of its revocation now falls silent, so that became a race, and failed once in CI.
The test now sends a greeting with the box's key itself. It must be answered before `revoke`, and by no scheduler afterwards, and the counter must still rise.

### From e180c9a3 to d2a98ef7

A model that wrote none of these changes read them.

| Test | Verdict | Reason |
|---|---|---|
| `OperationsTest`, the revocation | As strict | The old assertions stay. Every scheduler must also ignore the key as soon as `revoke` returns. Only the first is shown to answer it beforehand, so the other's silence proves less. |
| `ChannelPlayerTest`, three playlists after a takeover | As strict; new behaviour | They expect number 0 where they had 2, since a window that has never slid now keeps its start. The match is as exact, and a restart at 0 would lack the discontinuity. |
| `PublishedPartsTest` | As strict | Three tests were added. The origins now tell the time, as real ones have since 0.7.0; no assertion or input changed. |
| `FallbackTest` | Stricter | Nothing of 0.7.0's changed. The new test went from one proxy's header to ten kinds of request. |
| `InquiryDeskTest`, a trial's size | **Weaker; restored** | The first answer had to be of full size, and then only some answer had to be. A short one is right only once the share is used up, as a new test does to the same scheduler. The old assertion is back, and its test runs first. |

Changed since, and yet to have a second reader:

- `LostPastTest.butNotToAnEncoderThatHasFinished` is about a page that may only be out of reach, but had every keeper answer. One is now away, with the same assertions. With all answering the page is [salvaged](bugs/page_lost_after_the_end.md), and `KeptRecordingTest` requires that a shorter listing still replaces nothing.
- `AdviceTest.aPlayerThatCannotReadAheadIsSoonBackOnTopOnceItsBoxesAre` had one lucky draw, and then needed 25 of forty starts. It now needs 30 by the same request, and all by three later. The strict form is [expected to fail](bugs/late_origin_segment_pins_the_ceiling.md).
- `moments=14 rungs=1 parts=1 gaps=14 start@0` left the stories that hold, since the narrower oracle sees a 503 in it.
- `LowLatencyDashTest.partsThatFollowAPlaylistAre...` is now `aGrowingSegmentIsListedOnlyIfItsPeriodGoesOn`. Its row for an MPD that borrows no parts went, since [it borrows them again](late-periods.md). `LivePartsTest.anMpdBesideItVouches...` went with the code that it tested; the stories with `cues` and `parts` take its place.

`AdviceTest.aPlayerThatCannotReadAheadIsSoonBackOnTopOnceItsBoxesAre` had one seed, and failed when [the shard's draws changed](shard-misses.md). Over 60 seeds it failed 11 times before that change and 12 after, so its seed had been lucky.
It now plays 40 starts, of which 25 must be back on top by request 12. About 32 are, give or take 2.5, so a change of the draws alone fails it once in 300; a bar of 27 would do so once in 50. Without the ceiling's fix that it guards, 1 start in 60 holds.
**It is looser than the old one read,** which claimed every start. The late ones are held by `Jam`, whose hold is extended just after the line has come back, until an ask that waits out a random pause.
- `LongPastTest.whatAnotherEncoderCannotGiveBecomesGaps` had an encoder that listed the whole past, which is [now kept](bugs/N5_unread_past_lost_at_takeover.md). Its encoder now lists ten segments, with the same assertions.
- `SecondCopiesTest.aPublisherKnowsEachKeepersTime...` requires two clocks of each keeper.
- `TestCluster` tells control that its cluster is new, so that ids begin at 0 without the other servers. `BlankControlTest` turns that off.

A model that wrote none of them then read the changes to these tests, without running the old forms. `SecondCopiesTest`, `HoldingsTest` and `MeritTest` are as strict or stricter. `LostPastTest` and `LongPastTest` keep their assertions for a narrower input, and the input that they lost now has a better outcome.
`LowLatencyDashTest` and `LivePartsTest` lost only what tested deleted code. `AdviceTest` is looser than it read, with its strict form expected to fail.
`DrillTest` no longer expects a late `--start-at` to be refused, since it is now allowed; that has had no second reader.

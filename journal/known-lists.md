# The known lists

At 32fec20 a model listed the bugs that the journal knew, and the manual's limits that stood in for a fix. The sections and numbers are those lists'.
Ids such as B4 are from its list of promises, in which B is the brief. A line of the brief stands even where the manual promises less.

An entry that is partly fixed gets the verdict of what is left. A missed mark of speed is open, and so is a failure that was neither traced nor run again.
The last column quotes the line of the [known issues](../README.md#known-issues) that covers it; "None" also means that no test is expected to fail.

Nothing was run for this page but the tests that are expected to fail. Fixes were looked up in the code, and so were the tests that their entries name. **† marks a verdict that rests on reading alone,** with no run of what is left.

| List | Fixed | No fix is possible | Not a broken promise | Open |
|---|--:|--:|--:|--:|
| From the journal | 6 | 4 | 29 | 37 |
| From the manual, mostly the same faults | 5 | 4 | 7 | 24 |

## From the journal

### Lost data or credit

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A replay is paid twice after a restore | **Open** | Fixed without `latest.backup`: [`close` refuses](bugs/known_replay_paid_twice.md). Open [after a restore by 0.2.0](bugs/unreconciled_upgrade.md), which noted no leases, so no fix is known (L12). | Paid twice after `--accept-replays` |
| 2 | A newer backup is restored after a close | **Open** | [Fixed](bugs/known_newer_backup_never_paid.md) for this release's restores. An earlier release's left no mark, so only counts are compared, and the credit between can still be lost (B4, L11). `ReconcilerTest.aNewerBackupIsRefusedOrPaid...` pays 3 receipts of 4. | Credit between two ledger backups |
| 3 | A restore drops balances | **No fix is possible** | [Fixed](bugs/restore_drops_paid_balances.md) for all that the last close records. Credit after both files is on no disk, as L11 says. | |
| 4 | Pay exceeded playback by 2.4% | **Not a broken promise** | L2 pays [for verified bytes](bugs/work_that_cannot_be_paid.md), played or not. The audit's rule [is no longer blind](weak-tests.md), and held at e04b115a. The starved run was not repeated. † | |
| 5 | A restored control goes back on commands | **Open** | [Fixed](bugs/restored_control_undoes_cap.md) for a few stale servers, and for empty ones. If most are stale, an old cap or revocation holds until the others return (C23, B5). `RecallTest.aLoweredCapHoldsThroughARestore...` shows the cap, with old disks. | Origins go back to an older, higher cap |
| 6 | `recover` opens no gap | **Fixed** | [Its entry](bugs/recover_reuses_home_id.md), and [a late server's `--undo`](bugs/late_server_loses_drain.md) | |
| 7 | A forced epoch collides | **Fixed** | [Its entry](bugs/known_forced_epoch_collides.md) | |
| 8 | A live segment is on one origin | **Not a broken promise** | [Fixed](bugs/live_segment_on_one_origin.md) while the publisher runs and has room. After that, a lost disk costs refusals, as F1 and O18 allow. | |
| 9 | A late or reordered receipt earns nothing | **Open** | [Any order is credited](bugs/known_acknowledged_without_credit.md), except in a half-upgraded group (B4). [A proof has 30 s](bugs/late_proof_earns_nothing.md); a later one makes no receipt, and cannot be paid. | A receipt that comes after a later one |
| 10 | Receipts expire after blind starts | **Not a broken promise** | [Fixed](bugs/known_blind_starts_expire.md) up to 4,096 starts, where L20 allowed 8. | |
| 11 | `--stolen` loses honest receipts | **No fix is possible** | [A thief makes the same bytes](bugs/work_that_cannot_be_paid.md). S6 and S7 state both limits. † | |
| 12 | Receipts are held back for 100 s | **Not a broken promise** | L18 allows it; the longest was [99 s](receipts.md). † | |
| 13 | Retiring a manifest key drops copies | **Not a broken promise** | S10 and O19 say so. Boxes [now report the loss](bugs/retire_leaves_dead_copies.md). | |
| 14 | Upgraded shelves lend next to nothing | **Not a broken promise** | U4 promises only whole runs from the first build, and the changelog says to preheat. † | |

### Wrong answer

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A DASH timeline goes back | **Not a broken promise** | [Fixed](bugs/known_dash_timeline_rewritten.md), also [if the box was down](bugs/new_edition_while_box_is_down.md). If the old index then takes over 2 s, players reload, which O32 allows for DASH. | |
| 2 | HLS numbering is only in memory | **Open** | [Fixed](bugs/known_numbers_go_back_at_gateway_restart.md), unless the edition changed while the box was down and the old index is gone. Numbers then go back (O32, G6): `GatewayRestartTest.duringOneWhoseForerunnerIsGone`. | A live playlist's numbers go back |
| 3 | Two contents under one key | **Open** | [Fixed](bugs/known_two_contents_under_one_key.md), unless every origin returns with a disk from before the takeover (O27, F1). A fix for that was tried and undone. `FenceTest.aKeyGetsNoOtherBytes...` shows it. | Two contents for one live segment |
| 4 | An error text is published | **Open** | Fixed for [sound and video](bugs/known_error_text_published.md), [subtitles and keys](bugs/error_text_as_subtitles_or_key.md) and [live segments](bugs/error_text_as_live_segment.md). A message that could be such a file still passes (O14). `SourceBytesTest.anErrorTextOfAKeysLengthIsNoKey` shows it. | A source's error message as a key or subtitles |
| 5 | A growing live file is cut short | **Open** | [Fixed](bugs/known_growing_file_cut_short.md) at the gateway, once the next is listed. The library misses what is added after that (V5). | Misses the end of a live file |
| 6 | A live seam repeats a time | **Not a broken promise** | O30 and O32 promise a discontinuity and no reload, and nothing of the times or the window [at a seam](live-numbering.md). No real HLS player was tried across this one. † | |
| 7 | ffmpeg plays half of an xlink source | **Not a broken promise** | Remote periods are published in place, and their files served: `CdnTest.remoteElementsArePublishedInTheirPlace...`. O10 promises no more. The ffmpeg case was not run again, or traced. † | |
| 8 | A stale server answers | **Not a broken promise** | F13 and S12 say so. Homes [now leave it](bugs/stale_scheduler_hides_rotation.md). | |
| 9 | Commands pass while a server is silent | **Open** | [Fixed](bugs/silent_server_lacks_revocation.md) for `revoke` and `purge`. `apply`, and `set` of anything but a lower cap, still name a silent server and exit with 0. C1 allows that, and C3 does not. A repeated `purge` is [fixed](bugs/repeated_purge_is_refused.md). `InForceTest.setAndApplyFailWhileAServerIsSilent` shows the exit with 0. | `set` and `apply` exit with 0 |
| 10 | On-demand pieces have no CRC | **Not a broken promise** | Each has passed its signed hash, which is all that B1 and G2 ask. † | |
| 11 | Unpublishing takes five minutes | **Not a broken promise** | C19 allows it. New titles and channels [are followed at once](bugs/new_channel_gets_no_relays.md). † | |
| 12 | A box is named for what it lacks | **Not a broken promise** | It turns the lease away, and the viewer takes another source, as B9 and F2 allow. Not seen on these cores. † | |
| 13 | Savings are incomplete | **Not a broken promise** | G19 leaves out redirected manifests, and no line covers a home that lies. † | |

### Hang, crash or late answer

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A starved gateway answers late | **Open** | [Narrowed](bugs/starved_box_answers_late.md) (B2, G9). It held on a calm machine. | A gateway is silent for over 7 s |
| 2 | A full region keeps refusing | **Open** | [An eighth of it refuses nothing](bugs/region_keeps_refusing.md). The whole was not run again, or explained (B6, F21). | None |
| 3 | Worlds with a dear lowest rung collapse | **Open** | [World 70252 refuses 40,073](bugs/worlds_collapse.md), for 71,550 (B6). | One simulated world in sixteen |
| 4 | A surge on one rung collapses | **Open** | [World 2683 refuses 12,120](bugs/worlds_collapse.md), for 23,307, and 179 nothing (B6). | One simulated world in sixteen |
| 5 | A takeover freezes a channel | **Open** | The 12.5 s are [fixed](bugs/takeover_waits_for_old_leader.md), and O32 excludes a side that is cut off. Origins that crash in turn cost 5.7 s on a calm machine, but 11 s on a busy one, against 8 (O32). | None |
| 6 | An export was left running | **Fixed** | [It was the audit's own](bugs/known_export_left_running.md). | |
| 7 | Refusals outlast a partition | **Open** | [One cause is fixed](bugs/refusals_outlast_partition.md). In virtual time, homes that stay strained are served again 8 s after the fault, where F21 allows 40, so no test fails. The drill was not repeated. | None |
| 8 | Homes with a full processor refuse | **Open** | [1% were still refused after 45 s](full-hosts.md#what-it-costs) (B6, F21). Late timers alone [do not show it](bugs/refusals_outlast_partition.md), and no full host was tried again. | None |
| 9 | A sudden squeeze refuses everything | **Open** | [A fix was made, and undone](bugs/sudden_squeeze_refuses_all.md) (B6). | More than the excess is refused |
| 10 | A mass start refuses most requests | **Open** | [Not traced](many-machines.md) (B6, B14). In virtual time, 300 viewers that start at once [are all served](bugs/refusals_outlast_partition.md). Full machines were not tried again. | None |
| 11 | Service does not always recover | **Open** | [Four causes are fixed](bugs/top_rung_returns_late.md), and 1 of 2,004 new seeds was late (F21). | Has not recovered after 40 s |
| 12 | A promised rung is refused | **Open** | [No line covers the advice](leads/core.md), but world 70198 still [refuses 2,613](bugs/worlds_collapse.md) (B6). | One simulated world in sixteen |
| 13 | A replica cannot start while another is down | **No fix is possible** | [Two that went on could lose a commit](leads/money.md#replication). R4 states it. † | |
| 14 | A small live crowd collapses | **Open** | `homes-match` [now refuses nothing](leads/core.md). The crowd of 150 was not rebuilt, so it is not known to remain, or to be gone (B6). | None |
| 15 | One drill with jitter refused 1,722 | **Open** | Seed 258 [passes](weak-tests.md). [That drill](honest-harness.md) predates pools, and was not repeated, so the same holds for it (F5). | None |
| 16 | A fresh origin is slow under overload | **Open** | A mark of speed, [left alone](origin-speed.md) (O1). Slow readers are still not measured. | None |
| 17 | Decisions miss 30 ms at times | **Open** | A mark of speed, [left alone](placement-speed.md) (B7). | None |
| 18 | A scheduler's overload feeds itself | **Open** | A mark of speed (B8). Shards [now shed asks](../docs/performance.md#overload), but a million a second was not tried again. † | None |
| 19 | Real players wait or stall | **Open** | No line limits a live start, or a player's own answer to a 503. The 8.2 s of silence break G9, and [were not traced](steering-players.md). Two players passed `tools/shortage` at e04b115a; Shaka was not among them. | A gateway is silent for over 7 s, if that was the cause |
| 20 | Requests hang at an unpublish | **Fixed** | Before 32fec20: `GatewayTest.aRequestThatIsOpenWhenItsTitleIsUnpublishedEndsWithA404`. The audit's `viewing_goes_on` held at e04b115a. | |
| 21 | The ledger pauses | **Not a broken promise** | L13, L21 and N14 state these, and playback never waits (F10). [A saturated drill](weak-tests.md#the-one-way-drill) saw a longer start. † | |
| 22 | An `EVENT` index grows | **Fixed** | [Its entry](bugs/event_index_grows.md) | |
| 23 | A source trickles | **Fixed** | [Its entry](bugs/known_trickle_holds_publish.md) | |
| 24 | Drills refuse on two shared cores | **Not a broken promise** | No line promises a drill's figures on a saturated machine, and the five promises held there. See [weak tests](weak-tests.md), 21. | |
| 25 | A bare Linux router hides a home for 35 s | **Open** | [Unchanged](awkward-lines.md#a-bare-linux-router), with one origin and one region. X15 covers it, and F4 gives a changed port 25 s: `ReachTest.aPortThatStraysJustAfterACheckIsFoundWithinTwentyFiveSeconds`. | A home behind a bare Linux router |

### Security

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A revoked home plays on | **Not a broken promise** | [Fixed](bugs/upload_switch_takes_minutes.md), also [past 128 ids](bugs/revoked_box_plays_its_cache.md). A restarted shard's grants still last 100 s, as S13 allows. | |
| 2 | A token in a folder's name | **Open** | [Fixed](bugs/known_token_in_folder_name.md), but for one that looks like a word, or [escapes the rule](bugs/split_token_in_folder.md), or stands only in a file's name (O13). `SourceSecretsTest.aTokenThatIsAWordInAFoldersNameIsHidden` shows the word. | A publisher's token reaches homes, in both its lines |
| 3 | A key is copied by a guess | **Not a broken promise** | [Fixed](bugs/known_key_copied_by_guess.md) for a guarded key. A source that admits by address looks open, and S16 lets its key file be copied. | |
| 4 | Stolen keys stay useful | **Not a broken promise** | S6, S7, S10 and O19 say so, and give the commands. † | |
| 5 | A viewer and a box collude | **Not a broken promise** | L2 excludes it, and [a grant's worth](../docs/limits.md) bounds it. † | |
| 6 | A liar holds 30 slots | **Open** | N10 allows it, but the earlier test did not. [Twelve were tried](hoarding.md#twelve-grants). | A dishonest home can hold 30 slots |
| 7 | One server has all the keys | **Not a broken promise** | No line promises otherwise. The admin token [is no longer among them](bugs/taken_server_learns_admin_token.md). † | |
| 8 | An old disk serves revoked homes | **Open** | [Fixed](bugs/known_old_disk_serves_revoked_home.md), unless most servers have old copies while control is down (S12, F14). `DirectorySyncTest.aRevocationHolds...` shows it. | A scheduler serves a revoked home |

### Other broken promise

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A lowered cap is exceeded | **Open** | As lost data 5. Without a restore it does not happen: an origin believes only servers that have heard control since they started (`ControlServerTest.anOriginDoesNotStartOnTheWordOfServersWithOldDisks`). | Origins go back to an older, higher cap |
| 2 | Some players do not outlive their box | **Not a broken promise** | G17 is only for hls.js and Shaka on HLS. [One way in which those failed](bugs/calm_live_ladder_has_no_fallback.md) is fixed. | |
| 3 | Homes go to the CDN beside live schedulers | **Not a broken promise** | [Fixed](bugs/lossy_home_sent_to_cdn.md) for loss. A line that is silent for 0.8 s still gets the redirect, as G14 requires. See also manual 7. | |
| 4 | A box does not give way | **Open** | [Narrowed in virtual time](bugs/jitter_hides_short_buffer.md), and [not measured again](bugs/household_loses_its_line.md) (X14). | The household's own upload |
| 5 | A wrong calendar resets the allowance | **No fix is possible** | [Fixed](bugs/lagging_calendar_resets_limit.md) while the box's calendar or its scheduler's is right. With both wrong, nothing knows the month. | |
| 6 | A box exceeds 128 MB | **Open** | [142 MB and 0.16 cores](bugs/busy_box_misses_its_marks.md) (X13) | A box that fills its uplink |
| 7 | An upgrade resends 8.6% | **Open** | It held in one calm run from 7b5679c, with 243,210 bytes. No fix was aimed at the stall after a restart, so a busy machine may still miss the audit's 5%. F3 allows that stall. | An upgrade has fetched 9%; no test |
| 8 | Signed URLs expire | **Open** | [Fixed](bugs/known_signed_urls_expire.md), except for a package whose paths change with each reading (O13). `FreshUrlsTest.aSegmentIsReadThroughAnExpiry...` shows it. | An in-place title stops playing |
| 9 | A paused viewer loses its edition | **Not a broken promise** | It [now has three hours](bugs/paused_viewer_loses_edition.md), the most that O24 gave. | |
| 10 | A live crowd ends on the lowest rung | **Not a broken promise** | With the cap full, B6 allows [those downgrades](steering-players.md#the-live-crowd-again). With the cap free it is [a bug of its own](bugs/calm_live_ladder_has_no_fallback.md). † | |
| 11 | Calm drills downgrade too much | **Open** | [Missed marks](earlier-figures.md#drills), which were not measured again (B6). | Calm drills downgrade more; no test |
| 12 | Some homes cannot connect | **Not a broken promise** | X15's source, [the protocols](../docs/protocols.md#reaching-a-home), excludes neighbours behind one carrier's NAT. No line promises that housemates pair. † | |
| 13 | A dead origin keeps its share | **Not a broken promise** | F8 and C7 say so. † | |
| 14 | Small fleets fail over slowly | **Open** | A mark of speed: see [weak tests](weak-tests.md), 6. The idle cases are in its 19. | A first lease takes three round trips |
| 15 | `RunCopy.time` counts holders twice | **Not a broken promise** | It still calls `Download.holders` twice, which changes nothing. † | |
| 16 | Checks have blind spots | **Not a broken promise** | No fault was seen. [Several are closed](weak-tests.md); drift and the cookie key [are as they were](simulator.md). † | |

## From the manual

Its sections are A (1 to 12), B (13 to 24), C (25 to 30) and D (31 to 40). Rows such as "hang 1" are above.

| | Entry | Verdict | Evidence | README |
|--:|---|---|---|---|
| 1 | A starved gateway answers late | **Open** | As hang 1 | A gateway is silent for over 7 s |
| 2 | Two restores reuse title ids | **Open** | [Narrowed](bugs/title_id_used_twice.md) to an older backup that is restored blindly again, or every server on a disk from before the first restore (B1, C24). `ControlStateTest.aSecondRestoreAmongServersOnDisks...` shows the second. | An old title's video, in both its lines |
| 3 | A replay is paid twice | **Open** | As lost data 1 | Paid twice after `--accept-replays` |
| 4 | A newer backup is restored after a close | **Open** | As lost data 2 | Credit between two ledger backups |
| 5 | Old or partly restored replicas | **No fix is possible** | Fixed [whenever the third has the commit](bugs/old_disks_undo_restore.md), and for [a partial restore](bugs/partial_restore_is_overruled.md). If no disk has it, nothing can notice; B4 assumes one. | |
| 6 | A box lends without receipts | **Fixed** | On [a full disk](bugs/known_full_disk_loses_receipts.md), and [a hung one](bugs/hung_box_lends_without_receipts.md) | |
| 7 | The fallback is outside the promises | **Open** | Unchanged, and off by default. [The manual](../docs/pilot.md) excludes it, and the brief does not (a1: B1, B5). No budget or proxy was tried. † | None |
| 8 | Suspension, and one identity on two boxes | **Open** | [Suspension breaks nothing, and twins at one scheduler are fenced](bugs/twin_boxes_lose_credit.md). Twins that are apart each lend their slots, and one loses credit (B3, B4): `TwinsTest.copiesAtDifferentShardsTogetherKeepToTheSlotsOfOne`. | A copy of its data folder; two boxes on copies of one data folder |
| 9 | The cap leaves out overheads | **Open** | [Headers and retransmissions are charged](bugs/cap_leaves_out_headers.md), but afterwards. Datagrams and traffic between origins are not, and only Linux bounds a burst (a6: B5). The manual excludes these, and the brief does not. `OriginTest.aFullCapIsKept...` shows the datagrams, at 7% over a cap of 0.8 Mbps; the rest has no test. | An origin's datagrams |
| 10 | A restored control serves stale state | **Open** | As lost data 5; `recover` and the epoch are fixed, as its 6 and 7. | Origins go back to an older, higher cap |
| 11 | Honest receipts expire | **No fix is possible** | Blind starts are fixed, as lost data 10. A proof has 30 s, and [some limit must stay](bugs/late_proof_earns_nothing.md). S6 states the 30 days. | |
| 12 | A frozen viewer answers late | **Open** | No process can answer while it is frozen, and `check` [now excuses only that](bugs/pause_excuses_hang.md). V5 excludes a blocked callback. But [library fetches were also late](leads.md#clients-records) on busy machines (a2: B2). | None for the library |
| 13 | A leader's disk hangs | **Fixed** | [Its entry](bugs/leader_disk_hangs.md) | |
| 14 | One replica down, and a restart | **No fix is possible** | As hang 13. The slow follower is [fixed](bugs/slow_follower_never_catches_up.md). | |
| 15 | A live playlist goes back | **Open** | As wrong answers 1 and 2 | A live playlist's numbers go back |
| 16 | Other bytes under a used key | **Open** | As wrong answer 3 | Two contents for one live segment |
| 17 | A channel freezes in a cut | **Open** | The cut is fixed. Crashes on a busy machine remain, as hang 5. | None |
| 18 | One copy; a growing file | **Open** | Copies are fixed, [live](bugs/live_segment_on_one_origin.md) and [on demand](bugs/publish_leaves_one_copy.md). Growth remains, as wrong answer 5. | Misses the end of a live file |
| 19 | Origins delete unknown titles | **Fixed** | [Its entry](bugs/known_forgotten_title_deleted.md) | |
| 20 | An exception stops the process | **Not a broken promise** | C4 and V11 say so. [A seeded search](bugs/senseless_values.md) found no message from a home that causes one. | |
| 21 | A long range is dropped | **No fix is possible** | [HTTP cannot refuse after its head, and short ranges break ffmpeg](bugs/long_range_is_dropped.md) (a3: B2). | A range over many segments |
| 22 | Other players stop with their box | **Not a broken promise** | As other 2 | |
| 23 | The benchmark's accounts are paid | **Fixed** | [Its entry](bugs/bench_accounts_in_payouts.md) | |
| 24 | Commands pass while a server is silent | **Open** | As wrong answer 9 | `set` and `apply` exit with 0 |
| 25 | Collusion; one enrolment token | **Not a broken promise** | L2 and S12 exclude both. † | |
| 26 | A liar holds 30 slots | **Open** | As security 6 | A dishonest home can hold 30 slots |
| 27 | A revoked home plays on | **Not a broken promise** | Fixed but for a restarted shard, as security 1 | |
| 28 | Secrets reach players | **Open** | As security 2 and 3 | A publisher's token reaches homes |
| 29 | A home lies about delay | **Open** | With a limit above the line, the household keeps 15% of its speed (X14): `PeerCongestionTest.aViewerThatLiesAboutDelayDoesNotTakeTheHouseholdsLine`. `--upload-mbps` still bounds the box (X3). | A viewer reports false times of arrival |
| 30 | Limits of the security design | **Not a broken promise** | S1, S6, G3 and C18 promise no more. † | |
| 31 | A full region refuses 446 | **Open** | As hang 2 | None |
| 32 | Some worlds collapse | **Open** | As hang 3 and 4. The lowered marks [are restored](weak-tests.md). | One simulated world in sixteen |
| 33 | Random runs recover late | **Open** | As hang 11 | Has not recovered after 40 s |
| 34 | Overload refuses more than the excess | **Open** | As hang 7, 8, 9 and 12 | More than the excess is refused; none for 7 and 8 |
| 35 | The upgrade audit fails | **Open** | As other 7 | None |
| 36 | The audit's credit rule is blind | **Fixed** | [Weak tests](weak-tests.md), 12. At e04b115a it held, and noticed all four spoiled copies. | |
| 37 | `inbound_mbps` does not bound the link | **Not a broken promise** | With 0, [nothing crosses](leads/core.md). Above 0, N21 bounds only upper rungs. | |
| 38 | The brief's rate was not shown | **Open** | A mark of speed, [left alone](../docs/performance.md) (a8: B8, B14). | None |
| 39 | A box takes too much from its household | **Open** | As other 4 and 6 | The household's own upload; a box that fills its uplink |
| 40 | Never tried | **Not a broken promise** | U9, U10 and G12 claim only what was run. Power cuts [now have a test](weak-tests.md) for the replicas. † | |

## Where the manual promised less than the brief

These and the contradictions end the list of promises. All are from reading.

| | Place | Now |
|---|---|---|
| a1 | The fallback; a second restore | Still so for the fallback (manual 7). The restore is narrowed, and a known issue (manual 2). |
| a2 | A frozen viewer; a starved gateway | Still so (manual 12, hang 1). `check` excuses only the freeze itself. |
| a3 | A long range is dropped | Still so, and a known issue (manual 21) |
| a4 | Suspension; twins; grants are not bounded | Suspension is covered. Twins are, at one scheduler (manual 8). A grant still holds no slot, and leases stay bounded. |
| a5 | Old disks, `recover`, restores and replays | These lose credit only where no disk or file in reach has it. A replay is paid twice only after `--accept-replays` (manual 3 and 5). Lost data 2 is the exception. |
| a6 | What the cap leaves out | Headers and retransmissions are counted. The rest is still so (manual 9). |
| a7 | 30 ms only at p99.9 | Still so (hang 17) |
| a8 | Nothing ran at full scale | Still so (manual 31 and 38) |
| a9 | The predictor names no box | Still so. It does rank them, which is what B11 asks. |
| a10 | No hedging in a jam or strain | Still so, on purpose: a hedge would [add to the load](../docs/architecture.md). |
| a11 | Worlds refuse too much; a home without UDP | One world in sixteen, and a known issue (hang 3). Such a home still has only the fallback. |

## Where pages contradicted each other

| | Subject | Now |
|---|---|---|
| b1 | Exit status 0 | **Still so** for `set` and `apply` (wrong answer 9). The code does as `docs/deployment.md` says, and not as 0.3.0's changelog does. |
| b2 | Old disks | Resolved: two old ones [take what the third has](bugs/old_disks_undo_restore.md), and `docs/replication.md` says so. |
| b3 | A partial restore | Resolved by [the fix](bugs/partial_restore_is_overruled.md). Both pages say that the restored ones wait. |
| b4 | Paid twice | Resolved by [the refusal](bugs/known_replay_paid_twice.md), but for the known issue of `--accept-replays`. |
| b5 | Losing all disks | Resolved: the runbook now gives promise 4's assumption, and what losing all three disks costs. |
| b6 | `inbound_mbps` | Resolved: both pages say that 0 lets nothing cross, as the code has it. |
| b7 | The gateway's time | Resolved: the results now give the 7 s, and a starved box is a known issue. The audit allows 7.5 s at its client. |
| b8 | A box's memory | The 128 MB stay, and `docs/box.md` names the known issue (other 6). |
| b9 | Replaced editions | Resolved by [the fix](bugs/paused_viewer_loses_edition.md): three hours on both. |
| b10 | Title ids | **Still so,** and a known issue (manual 2). The stronger sentence stays. |
| b11 | Symmetric routers | Resolved: the README's limits say what `docs/protocols.md` does. |
| b12 | A region without schedulers | Resolved: `docs/promises.md` now says that a fallback comes first, as in `LocalFirst`. |
| b13 | Upgrading from 0.1.0 | Resolved: the changelog says that the first release is 3c44df0, a 0.2.0. |

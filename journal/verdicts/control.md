# Verdicts: control, the directory and homes' identities

"Impossible" rests on the argument given. "Not reached" means that nothing was run or changed.

| Id | Verdict | Evidence |
|---|---|---|
| K18, titles and fallbacks | fixed | `RecallTest.whatWasPublishedUnpublishedOrRankedSinceTheBackupStaysSo`; [entry](../bugs/restore_undoes_catalogue.md) |
| K18, every disk lost | impossible | No server has a copy of the later changes. |
| K19, emptied servers | fixed | `RecallTest.emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce`; [entry](../bugs/emptied_servers_count_as_informed.md) |
| K19, two purges | not reached | By reading, the note goes only once a purge is in force on every server. |
| K20, no pass after a new directory key | fixed | `ReturnPassesTest`; [entry](../bugs/off_through_two_rotations_loses_id.md) |
| K20, not run since 0.4.0; a disk without writes | impossible | Such a home can show only a key that is retired or dropped, as its thief would. |
| K20, revoked through a retirement | not reached | By reading, it returns with its pass, as a home that was off does. |
| K21, a passing read error | fixed | `AllowanceTest.aCountThatCouldNotBeReadIsTakenBackAtALaterStart`, `DiskCacheTest.aListThatCannotBeReadCostsNoSegment`; [entry](../bugs/passing_read_error_costs_month.md) |
| K21, a box of 3c44df0 | impossible | It has lent and stored no count. Any guess below the limit may pass the limit. |
| K23, a mount point or link | fixed | `RecallTest.aReplicasFolderThatLeadsToAnotherDiskIsRestoredThere`; [entry](../bugs/restore_over_mount_point.md) |
| K23, power cuts of boxes and origins; Ratis after its close | not reached | |
| K25, K130 | fixed by refusal, but for ids from `Allocate` or `Load`, and after `recover` | K19's test, and `RecallTest.aRestoreAmongServersWhoseDisksMayAllBeOldTakesNoTitleWithoutANonce`; [entry](../bugs/old_disks_hide_repeated_ids.md). Promise 1 keeps its clause for the rest. |
| K41; K56, from its cache | impossible | A home cannot act on what it has not heard. Asking before each play would stop cached titles whenever servers are out of reach. |
| K42, stale schedulers | fixed | `HomeSourcesTest.aHomeTakesAnOldAnswerWhileControlIsDown`; [entry](../bugs/stale_scheduler_says_404.md). A cut takes 20 s to notice. |
| K42, `findTitle` | not a bug | Its released meaning is "none, or cannot tell". `lookUpTitle` tells them apart: `HomeDirectoryTest.aNameIsUnknownOnlyOnAServersWord`. |
| K48, a paused replica | fixed | `RecallTest.aRestoreIsRefusedBesideAReplicaThatIsPausedElsewhere`; [entry](../bugs/restore_beside_paused_replica.md) |
| K48, a good end | fixed | `LiveExitTest`; [entry](../bugs/good_end_exits_with_1.md) |
| K48, `apply` on new hosts | not reproduced | The first `apply` passed in a run with every server new. Old hosts that drop packets were not tried. |
| K48, `purge` from another folder | not reached | Control keeps no purged name. |
| K49, a freed disk | fixed | `CacheRoomTest`; [entry](../bugs/freed_box_stays_unhealthy.md) |
| K49, a sound shard blamed | fixed | `OriginOutageTest.anOriginThatWasCutOffBlamesOnlyAShardThatStaysSilent`; [entry](../bugs/lone_origin_blames_shards.md) |
| K49, `UNAVAILABLE`; an idle leader's disk | not reached | |
| K53, K126 | fixed | `DirectorySyncTest.aSchedulerWhoseDiskMayBeOldGivesNoGrantsUntilItHearsControl`; [entry](../bugs/old_disks_serve_revoked_home.md) |
| K55, K62, K63 | not reached | Each needs a new design of keys, hashes or the transport. |
| K56, by enrolling again | impossible | A token that enrols anyone enrols it, until that is replaced. |
| K56, a restarted shard's grants | not reached | |
| K58 | fixed | `KeyRotationTest.everyTitleThatIsListedBeforeTheRetirementIsSignedAgain`; [entry](../bugs/retirement_misses_late_title.md) |
| K61 | impossible | A home of 0.4.0 sends [the same review](../bugs/old_homes_sink_honest_boxes.md) of an honest box. |
| K64 | impossible | To a home or server that has not heard of the change, the thief is the owner. |
| K70; K71, a silent server | impossible | The silent may know of a revocation, a key or a lower cap, or hold the share. So going on takes the operator's word: `control waive`, `control resume` or `apply --stopped`. |
| K71, every server on new hosts | not a bug | In one run of real processes, control resumed by itself. |
| K72 | reproduced, not fixed | At a load of 550 on 32 cores, new groups in two of three runs of `LostDiskTest` went through 9 to 14 terms in 60 s, and committed nothing. The election timeout does not grow after a failed term. |
| K74, servers' messages | open | `NonsenseTest.aHomeRunsOnAfterAFaultyServersMalformedAnswer`; [entry](../bugs/servers_nonsense_stops_homes.md) |
| K77, a box's reads | fixed | `RolesTest.aDiskWhoseReadsHangIsReportedAndNoLongerWaitedFor`; [entry](../bugs/box_waits_for_hung_reads.md) |
| K77, a held-back publisher | gone | Nothing holds a publisher back since 0f4df994, which removed that wait. |
| K77, `popularity` | not reached | [Its likely cause was mended](../titles-on-demand.md) before 0.5.0. |
| K92, a jump back | fixed | `AllowanceTest.aCalendarThatJumpsBackDoesNotHideAWriteThatHangs`; [entry](../bugs/jump_back_hides_stuck_count.md) |
| K92, both calendars wrong | impossible | The box has [no other source of the date](../bugs/lagging_calendar_resets_limit.md). |
| K117, a dead scheduler | fixed | `HomeSourcesTest.aSchedulerThatDiesWhileControlKeepsTheHomeWaitingIsLeftAtOnce`; [entry](../bugs/search_keeps_home_at_dead_scheduler.md) |
| K117, no server in reach | impossible | Only a server can tell a home of a title, or of its fallback. |
| K125 | impossible | A released home cannot read a nonce, and leaving that out brings K25 back. |
| K142, a cut-off standby | impossible | It would be a second writer. |
| K142, `inbound_mbps`; a dead scheduler's boxes | not reached | |
| K149, `RecallTest` | not reproduced | `whatOnlyTheLastServerToReturnKnowsComesBackInForceBesideLaterChanges` passed in both runs of its class on a busy machine. |

## Leads

| Lead | Verdict | Evidence |
|---|---|---|
| A freed disk does not rejoin | fixed | [Entry](../bugs/freed_disk_does_not_rejoin.md) |
| Health does not name a full disk | open | Seen again: Ratis's election thread died as it stored its vote, and told nobody. |
| `control resume` on new hosts asks for a restart | fixed, with no JUnit test | [Entry](../bugs/control_port_change_passes.md) |
| A server that restarts cannot pass a waiver on | left | A witness must not forget what it once said, and one that has only a peer's word may have. `control waive` can be repeated. |
| A middle admin token | fixed | [Entry](../bugs/second_admin_token_is_forgotten.md) |
| The root of exFAT | fixed | [Entry](../bugs/exfat_root_looks_copied.md) |
| Slewed clocks | not fixed | The manual now names chrony's setting. Reading `CLOCK_MONOTONIC_RAW` in `Loop` was not tried. |
| ChannelFrozen and NoOrigin | fixed | [Entry](../bugs/two_alerts_stay_silent.md) |
| Watchers are not authenticated | fixed | [Entry](../bugs/strangers_hold_up_commands.md) |

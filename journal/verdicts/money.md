# Verdicts: the ledger and replication

"Impossible" rests on the argument given. "Not reached" means that nothing was run or changed.

| Id | Verdict | Evidence |
|---|---|---|
| K6, zeroed sectors | fixed | `LostDiskTest.twoLogsWhoseLastAcknowledgedEntryIsZeroedWaitForTheOperator`; [entry](../bugs/zeroed_sectors_lose_credit.md) |
| K6, two old disks | impossible | No disk has the commit, so all three are as in a history without it. If the third has it, it is kept: `LostDiskTest.twoOldDisksTakeWhatTheThirdKept`. |
| K7 | impossible | With every copy gone the ledger has nothing to go on. Boxes could keep answered receipts, which is a feature. `recover` and `--accept-loss` are the operator's word, and without it the group waits: `LostDiskTest.twoLostDisksWaitForTheOperator`. |
| K8, with the period's file | fixed | `LedgerRestoreTest.aPeriodWhoseFileShowsAnotherHistoryWritesNothingOffUnasked`, also for a file of 0.5.0 whose rows are too small; [entry](../bugs/true_word_writes_off_credit.md) |
| K8, with no file, or one of 0.5.0 that pays enough | impossible | Two histories leave the same evidence, and paying is right in one and pays twice in the other; same entry |
| K9 | fixed | `ReshapeTest.aGroupThatARestoredControlLacksIsFoundedOnlyOnTheOperatorsWord`; [entry](../bugs/lost_group_starts_blank.md). `ledger restore` itself still starts such a group empty if it sees all three folders empty, and says so. |
| K10 | impossible | Those folders and backups name no cluster, so only the operator can say whose they are. Later ones do: `MigrationTest.aBackupIsConvertedOnlyInItsOwnClusterAndOneThatNamesNoneOnlyAtTheOperatorsWord`. |
| K11 | fixed | `ClonesTest.eachProvedLeaseIsPaidOnceThroughForksRollbacksAndRestoresOfTheLedger`. A bound of 64 recent starts remains, and [some bound must](../recent-starts.md). |
| K13 | fixed | A lower start is credited too. The same test rolls disks back while batches are up to 20 s late. |
| K14, K140's totals | fixed | `ClonesTest.theRestOfATotalThatACopyHasClaimedInPartIsPaidLeaseByLease`, and [after a restore](../bugs/adopted_close_takes_whole_total.md), with what that leaves |
| K15, a late key | fixed | `KeyCensusTest`; [entry](../bugs/late_key_expires_receipts.md) |
| K15, a stolen key; over 4,096 blind starts | impossible | The thief's receipts equal honest ones. And a bounded memory must either expire a forgotten start or pay it twice. |
| K15, two short windows | fixed | `RunCreditTest.twoShortSpellsWithoutAKeyDoNotAddUpToItsLoss`; [entry](../bugs/two_spells_expire_a_key.md) |
| K16, a passing read error | fixed | `ClonesTest.receiptsOfABlindStartOutlastManyStartsThatCannotReadThem`; [entry](../bugs/unreadable_blind_receipts_expire.md) |
| K16, a lost block, a crash before any write, a lost key | impossible | The only proof, or the only key that can claim it, is gone. Paying without them pays for anything. |
| K17, an overtaken proof | fixed | `RunCreditTest.aProofLongAfterItsRunEndedIsCreditedAndARepeatIsNotSent`; [entry](../bugs/paused_box_forgets_its_total.md). One whose grant the ledger has forgotten is still dropped. |
| K17, over 30 s late; one router or /64 | impossible | [Some limit on a proof must remain](../bugs/late_proof_earns_nothing.md). Two homes behind one router look just like [one that pays itself](../farming.md). |
| K24 | impossible | Without the close's backup nothing records which leases it paid. The group closes nothing until the operator accepts that: `ReconcilerTest.noPeriodClosesOnAWordAloneUntilReplaysAreAccepted`; [entry](../bugs/known_replay_paid_twice.md). After a million receipts it [refuses the name](../bugs/backup_ends_doubt_too_soon.md). |
| K48, `purge` without an answer; `init` | fixed | `UnansweredPurgeTest`, `InitCommandTest`; [entry](../bugs/unanswered_purge_cannot_be_repeated.md) |
| K54, K138 | impossible | While one token enrols many homes, colluders sign just what honest homes would. [The ceiling](../farming.md) bounds it. Periods that were closed without one have been paid. |
| K57 | fixed | `RecallTest.aTokenThatWasReplacedAfterTheBackupStaysReplacedThoughEveryDiskIsLost`, and [a late server](../bugs/late_server_revives_token.md) |
| K66 | impossible | The two that are away may have committed what the third lacks, and the returning disk may be old: `LostDiskTest.laggardAndForgetfulFollowerWaitForTheDeadLeader`. Likewise `RejoinTest.twoDisksFromBeforeARestoreDoNotOutvoteTheThird`. |
| K77, `close` | fixed | `LedgerGroupTest.aCloseGivesUpOnOneThatIsPaused`; [entry](../bugs/full_disk_blames_the_ledger.md) |
| K78, an earlier release; a colon | impossible | It cannot read later entries, and Java cannot escape a colon in a class path. The launcher [now names it](../bugs/colon_in_path_stops_program.md). |
| K78, another user's folder | not reached | It is refused on purpose, since the log may hold keys. |
| K84, K129, credit, and a blind clone | fixed | K11's test, and [entry](../bugs/blind_clone_never_stands_back.md) |
| K84, K129, slots until both are heard | impossible | [Each sees what a lone box sees](../several-starts.md#left), unless all lending waits for the ledger. `ClonesTest.ofTwoClonesThatNoSchedulerHearsTogetherOnlyOneEverLends` is expected to fail. |
| K140, three minutes | not reached | It is the cost of [one receipt for a grant](../totals.md). |
| K141 | impossible | As K6 and K66. |

## Leads

| Lead | Verdict | Evidence |
|---|---|---|
| A leader that homes cannot reach | fixed | [Entry](../bugs/leader_out_of_homes_reach.md) |
| The two races in `OpenRuns` | fixed | [Entry](../bugs/paused_box_forgets_its_total.md) |
| A full disk at the operator's host | fixed | [Entry](../bugs/full_disk_blames_the_ledger.md) |
| A folder that is restored in place | fixed for credit | K11's test rolls disks back. [New files are noticed](../bugs/copy_between_volumes_unnoticed.md). Files that are written over in place, and a snapshot, are not, and set the month's count back. That is impossible to tell from a box that was off, and perhaps given a `chown -R`. |
| The ceiling's two minutes; a group that closes late | not reached | Either only holds pay for review. |
| A kill just after `usage` is set aside | not reached | It errs towards lending less. |

# Leads on the ledger, control, replication and the cap

Each is a model tester's suspicion. A verdict is from reading unless it names a test or an entry.

## The ledger

| Lead | Verdict |
|---|---|
| Period names that differ only in case | Fixed earlier: `LedgerRestoreTest.closesAtOnceEachSaveTheirPeriod` |
| A period of the first release has no span | [Fixed](../bugs/first_build_period_writes_off_new_group.md) |
| One backup restored twice | [Fixed](../bugs/second_restore_erases_new_credit.md) |
| `restore` takes a silent replica for a stopped one | [Fixed earlier](../bugs/restore_under_running_control.md), by the folder's lock |
| `restore --index` founds a newer group's replicas empty | Fixed earlier: `LedgerRestoreTest.aReplicaOfANewerGroupIsNotFoundedEmptyAlone...` |
| A close that only later groups remember | No broken promise: the operator said that nothing was paid, and the first group's credit is in the next period, once |
| Two closes leave the older `latest.backup` | [Fixed earlier](../bugs/simultaneous_closes_lose_period.md) |
| A stray `.zip` counts as a period | Fixed earlier: `LedgerRestoreTest.aGroupWithOldDisksOrAStrayFile...` |
| One silent replica slows `reconcile` | Not tried |
| A stale folder reconciles one group | [Fixed](../bugs/stale_folder_closes_period_again.md) |
| A repeated `close` does not finish the first release's half-done one | No broken promise: that group's credit is in the next period, once |
| A backup from between two groups' closes | No broken promise: the manual says to restore the newer of it and `latest.backup` |
| `close` waits for a paused close's lock | No broken promise: closes take turns |
| Commands wait for the replicas to have a directory | Not tried |
| A period that the first group was only told of counts as spanning all | Not tried. It needs groups restored from different backups, and the period's file lost. |
| A ledger that 0.2.0 restored is upgraded before it is reconciled, and pays replays twice (seen once) | No fix is possible: that release noted no leases, so nothing tells a replay that it credited from new credit. `close` refuses until the operator accepts that. |
| The same ledger's balances stay below what its periods paid | Not tried |
| An earlier `close` fails against an upgraded ledger | [Intended](../bugs/old_close_fails_after_step_2.md); the order of the upgrade has to say so |
| An upgraded group skips a lease until all three are upgraded | [No fix is possible](../bugs/known_acknowledged_without_credit.md) |
| A proof after a change of key | [Fixed](../bugs/late_proof_earns_nothing.md) |
| A former id's receipts | [Fixed](../bugs/old_box_enrols_again_unpaid.md) for a box of the first release. Where 32fec20 overwrote the key, nothing can claim them. |

## Control

| Lead | Verdict |
|---|---|
| Control catches up with itself | Fixed earlier: `Recall.afterSetback` compares with the state after a barrier |
| One version with two contents after a second loss | Fixed earlier: [versions skip by age or chance](../bugs/title_id_used_twice.md), and servers compare gaps, not only versions |
| A late server undoes `revoke --undo`, or a repeated `set` | [Fixed earlier](../bugs/recover_reuses_home_id.md). An `--undo` that only the late server knows is still lost, on the safe side. |
| A calendar far ahead uses up title ids | [Fixed earlier](../bugs/title_id_used_twice.md) |
| Homes' ids after an older backup and then a newer | [Fixed](../bugs/home_ids_go_back.md) |
| A late server brings a stolen key back; a backup lacks what was changed meanwhile | [Fixed](../bugs/late_server_brings_stolen_key.md) |
| A one-way cut before an origin's move | [Fixed](../bugs/moved_origin_restarts_with_share.md) |
| A `drain` or `apply` after a restore drops all of a late server's | Not tried |
| A fallback that was turned off returns with an unpublished title | Not tried |
| A standby goes on in an edition that a late server knows as purged | Not tried |
| A replaced enrolment token returns when every disk is lost | No broken promise: the manual says that keys are then lost |
| A page over 4 MiB stops a restore | Not tried |
| A far server starves of changes; IPv6-only servers are renumbered; schedulers on adjacent ports count as one | Not tried |
| A cap under one byte a second is 0 | No broken promise: the command prints it |

## Replication

| Lead | Verdict |
|---|---|
| A failed flush, a failed truncation, a checksum that ends in zero | [Fixed](../bugs/failed_flush_is_trusted.md), the second without a test |
| A slow follower never catches up | [Fixed](../bugs/slow_follower_never_catches_up.md) |
| No lock before a folder is repaired | Fixed earlier: `Replica.start` takes it first |
| An entry whose first byte, a sector's last, is zeroed | No fix is possible: a torn write leaves the same bytes. That disk counts as old, as the manual says. |
| `recover` takes a floor from another lineage | No broken promise: the replica waits, and its health says which folder to empty |
| `recover` while control is half upgraded takes two goes | Not tried |
| A replica that does not own its folder cannot make it private | Not tried |
| The logged `recover` line is not quoted | Not tried |

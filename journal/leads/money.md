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
| One silent replica slows `reconcile` | No broken promise: each step waits 3 s for it, and the thousands of pieces of a close skip that probe |
| A stale folder reconciles one group | [Fixed](../bugs/stale_folder_closes_period_again.md) |
| A repeated `close` does not finish the first release's half-done one | No broken promise: that group's credit is in the next period, once |
| A backup from between two groups' closes | No broken promise: the manual says to restore the newer of it and `latest.backup` |
| `close` waits for a paused close's lock | No broken promise: closes take turns |
| Commands wait for the replicas to have a directory | No broken promise: only a directory can show that `cluster.toml` lacks a group. They give up after `--wait-s`, and say why. |
| A period that the first group was only told of counts as spanning all | No broken promise: it takes groups restored from different backups, which the manual never does, and the operator's word that the period came after them |
| A ledger that 0.2.0 restored is upgraded before it is reconciled, and pays replays twice (seen once) | [No fix is possible](../bugs/unreconciled_upgrade.md). `close` refuses until the operator accepts it. |
| The same ledger's balances stay below what its periods paid | True, for the same reason: without notes it cannot adopt the close's balances. The saved periods stay whole. |
| An earlier `close` fails against an upgraded ledger | [Intended](../bugs/old_close_fails_after_step_2.md); the order of the upgrade has to say so |
| An upgraded group skips a lease until all three are upgraded | [No fix is possible](../bugs/known_acknowledged_without_credit.md) |
| A proof after a change of key | [Fixed](../bugs/late_proof_earns_nothing.md) |
| A former id's receipts | [Fixed](../bugs/old_box_enrols_again_unpaid.md) for a box of the first release. Where 32fec20 overwrote the key, nothing can claim them. |

## Control

| Lead | Verdict |
|---|---|
| Control catches up with itself | Fixed earlier: `Recall.afterSetback` compares with the state after a barrier |
| One version with two contents after a second loss | Fixed earlier: [versions skip by age or chance](../bugs/title_id_used_twice.md), and servers compare gaps, not only versions |
| A late server undoes `revoke --undo`, or a repeated `set` | [Fixed earlier](../bugs/recover_reuses_home_id.md), and [now](../bugs/late_server_loses_drain.md) for an `--undo` that only the late server knows |
| A calendar far ahead uses up title ids | [Fixed earlier](../bugs/title_id_used_twice.md) |
| Homes' ids after an older backup and then a newer | [Fixed](../bugs/home_ids_go_back.md) |
| A late server brings a stolen key back; a backup lacks what was changed meanwhile | [Fixed](../bugs/late_server_brings_stolen_key.md) |
| A one-way cut before an origin's move | [Fixed](../bugs/moved_origin_restarts_with_share.md) |
| A `drain` or `apply` after a restore drops all of a late server's | [Fixed](../bugs/late_server_loses_drain.md) for `drain`. No broken promise for `apply`, which sets the whole file. |
| A fallback that was turned off returns with an unpublished title | No fix is possible: the directory keeps no fallback for an unpublished title, so nothing tells one that was turned off from one that was not |
| A standby goes on in an edition that a late server knows as purged | No broken promise: the purge is in force again when that server returns. Not run. |
| A replaced enrolment token returns when every disk is lost | No broken promise: the manual says that keys are then lost |
| A page over 4 MiB stops a restore | [Fixed](../bugs/large_page_stops_restore.md) |
| A far server starves of changes; IPv6-only servers are renumbered; schedulers on adjacent ports count as one | The first is in [dir.md](dir.md). The other two are true by reading, and were not run: boxes would join again under the new numbers, and a shelf's two shards are still apart. |
| A cap under one byte a second is 0 | No broken promise: the command prints it |

## Replication

| Lead | Verdict |
|---|---|
| A failed flush, a failed truncation, a checksum that ends in zero | [Fixed](../bugs/failed_flush_is_trusted.md) |
| A slow follower never catches up | [Fixed](../bugs/slow_follower_never_catches_up.md) |
| No lock before a folder is repaired | Fixed earlier: `Replica.start` takes it first |
| An entry whose first byte, a sector's last, is zeroed | No fix is possible: a torn write leaves the same bytes. That disk counts as old, as the manual says. |
| `recover` takes a floor from another lineage | No broken promise: the replica waits, and its health says which folder to empty |
| `recover` while control is half upgraded takes two goes | No broken promise: the changelog says to upgrade all three first, and health names the replica. Not run. |
| A replica that does not own its folder cannot make it private | True by reading. It refuses, since its log may hold keys, and the changelog says to `chown`. |
| The logged `recover` line is not quoted | [Fixed](../bugs/snapshots_need_hard_links.md) |
| A replica cannot start while another is down | Still so, and no fix is possible. It and the one that is down may have committed an entry that the third lacks, and its disk may be old. Two that went on would lose it. |

## The directory, the cap and keys

| Lead | Verdict |
|---|---|
| Commands exit with 0 while a silent server lacks a `revoke` or `purge` | [Fixed](../bugs/silent_server_lacks_revocation.md) |
| Under a small share, stalled homes turn much of the cap into headers | Not tried. They are charged, so it would cost content and not the cap. |
| A closed socket's retransmissions are never charged | True, and [known](../bugs/cap_leaves_out_headers.md): the kernel reports nothing for a closed socket |
| A ledger replica writes `directory.json` into a folder that is not its own | No broken promise: that file is a signed cache, which its owner ignores and fetches again |
| A home that changed key on a full disk, and restarts after `--retire`, has only the old one | Judged unfixable at first, wrongly: the old file has room for the new key. Fixed; see [the home's leads](home.md). |

## The operator's tools, at e04b115a

| Lead | Verdict |
|---|---|
| `restore --index` needs the admin token; `export --period` takes another cluster's file | [Fixed](../bugs/foreign_payout_is_exported.md) |
| A backup saved as `payouts/X.zip` stops `close` | No broken promise: it names the file as unusable |
| A late server undoes a routine `--retire` | [Fixed](../bugs/late_server_loses_drain.md) |
| Emptied servers count as heard, so control resumes on the backup's cap and keys while all that know better are away | [Fixed](../bugs/restored_control_undoes_cap.md) later. Old disks still count. |
| An empty replica of a group that the backup lacks is then founded blank | True by reading, and not changed. It passes for an old disk, and takes what any other replica has. If all three are empty, the group starts anew without `--all-lost`. |
| `restore` renames `replica/`, which may be a mount point or a link | Not run. A mount point should fail before anything has moved, and a link loses no data. |
| A restore gives the backup's edition the later edition's fallback | No broken promise: a fallback is set for a name, `set` stays in force, and what a fallback holds is outside the promises |

## The fixes, at bb98d287

| Lead | Verdict |
|---|---|
| A second drain refuses viewers | [Fixed](../bugs/two_drains_hide_boxes.md) |
| `purge` cannot be repeated until it exits with 0 | True, and [open](../bugs/silent_server_lacks_revocation.md) |
| Twins lend at two shards when their first returns; a member whose round trip is over 250 ms loses its place | Not tried. Both belong to what is [left open](../bugs/twin_boxes_lose_credit.md). |
| `status` fails throughout the restarts for a new admin token | True, as it was with a token made by hand: follow each server's `/health` |
| A backup lifts the ceiling before its file is saved | True by reading. The command then fails, and has to be repeated. |
| The ceiling of a backup that is years old no longer rises | True by reading. A new backup lifts it, as the message says. |
| Borrowers are not told of another region's drained shards | Not tried |

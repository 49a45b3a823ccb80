# Leads on keys, the directory, commands and screens

Model testers' suspicions, and what became of each.

## Keys, guards and upgrades

| Lead | Verdict |
|---|---|
| A taken server learns the admin token | [Fixed](../bugs/taken_server_learns_admin_token.md) |
| An unfinished replacement of a key cannot be abandoned | [Fixed](../bugs/key_changes_that_could_not_finish.md) |
| A box with a full disk never changes key | [Fixed](../bugs/full_disk_cannot_change_key.md) |
| A proof that arrives just after a box changes core waits for the next start | [Fixed](../bugs/late_proof_earns_nothing.md) |
| A segment signed between the last pass and the retirement keeps the retired key | Not tried. The origin reports it, and repeating the command mends it. |
| One rotten segment blocks `--manifest-key --retire` | [Fixed](../bugs/key_changes_that_could_not_finish.md) |
| `revoke --undo` after a retirement says that the box is let in | The message is [fixed](../bugs/key_changes_that_could_not_finish.md). The box has nothing left to prove its id with. |
| Servers keep polling control's old addresses after all three moved at once | [Fixed earlier](../bugs/restore_on_new_hosts_is_ignored.md), by reading |
| A revoked box of the first build exits with 2 at each start | No broken promise: it names the cause, and a revoked box plays nothing |
| Receipts 129 epochs old read as newer than the ledger, and block later ones | By reading, they now expire once the ledger has heard control for a while. Not run. |
| Two `TOO_SLOW` just after an origin was killed, at a load of 320 | Not tried |
| An archive under a path with a colon does not start | Not tried. It is a limit of the JVM's class path. |

## What the code depends on

| Lead | Verdict |
|---|---|
| An MPD with an undeclared prefix is refused | [Fixed](../bugs/undeclared_prefix_refused.md) |
| The gateway ignores `If-Match` | Fixed meanwhile; `GatewayTest` covers it |
| Other corners of HTTP at the gateway | Not tried here |
| `HEAD /health` is 404; numbers follow the locale | [Fixed](../bugs/head_and_locale.md) |
| A live playlist has the locale's digits | The same fix covers a box's process. Not run. |
| A TLS client that does not read stops a port | [Fixed](../bugs/unread_reply_blocks_tls_port.md) |
| A failed flush or truncation is trusted | [Fixed meanwhile](../bugs/failed_flush_is_trusted.md) |
| Closing Ratis can return while it still writes | Not tried |
| Snapshots need hard links | [Fixed](../bugs/snapshots_need_hard_links.md) |
| Backups need a folder that can be flushed | No broken promise: the command fails, and claims nothing |
| A source is tried at its first address only | Not tried |
| Debian gives a host's own name a loopback address | No broken promise: the manual says that a name must give control the address that homes can reach |
| A played report can be counted twice | [Fixed](../bugs/played_counted_twice.md) |

## The demo, the screens and the lab

| Lead | Verdict |
|---|---|
| Bytes that no player got count as played | [Open](../bugs/played_figures_are_inexact.md) |
| A live stream on the calm demo turns the header amber | Not tried |
| `check` with one origin's host left out may pass the cap | [Fixed](../bugs/check_passes_cut_between_rows.md) |
| `check --cap-mbps` overrides the record's cap | No broken promise: it judges by the cap that the user gave |
| A second `drill` deletes the folder of a running one | True by reading, for the same `--out`. Not tried. |
| The demo's sample comes back after `unpublish` | No broken promise: each start prints its address |
| `popularity` and `set --fallback` send all titles in one command | Does not happen: `ControlClient` sends 2,000 at a time |

## The directory and commands

| Lead | Verdict |
|---|---|
| A disk that hangs stops a node from following the directory | [Fixed](../bugs/hung_disk_stops_directory.md) |
| A server far from control starves while a library is published | [Fixed](../bugs/library_upload_locks_out_commands.md) with the commands' lock-out. Not tried with delay. |
| The runbook contradicts itself for a replica whose host is gone | Reworded: the other two restart once the replacement runs |

# The last checks of 0.6.0

All ran on one machine of 32 cores, beside other work, at loads of 40 to 400. The controls were not run.

| Cases | At | Result |
|---|---|---|
| The 51 that lost data, leaked, crashed or froze in 0.5.0 | 6059141a | 48 held. disk_clones_lose_credit breaks only its check of slots. origin_moved_by_name_doubles_cap and old_publisher_id_twice cannot run; their entries describe adapted copies. |
| The 57 other wrong answers and hangs | b1c09ec4 | 56 held. old_publisher_sets_numbers_back is open. |
| 136 of the 189 cases of earlier releases | Just after e7355937 | 131 held. long_range_is_dropped is open, and published_title_is_404 could not run. Three broke, and were fixed. |
| Those three: [origins_down_playlist_503](bugs/origins_down_playlist_503.md), [standbys_start_race_exits](bugs/standbys_start_race_exits.md), [recover_reuses_home_id](bugs/recover_reuses_home_id.md) | 6059141a | Held |

The other 53 earlier cases were not run. Two of the three that broke had been broken by this release's own fixes, so those 53 should be run before anything else.

**Upgrades.** A model tester upgraded running clusters of 0.5.0, 0.4.0 and 0.3.0 at 4251cdaa, and another one of 0.5.0 at 3a4daf29, each with a live event and unsent receipts.
No byte was wrong, each event was whole, and credit matched to the byte. Backups of all three releases were restored whole.

**Clients' records.** At 4251cdaa, five runs with random faults had no wrong bytes, and kept slots, credit and the cap. At their loads of up to 423 they say nothing of deadlines.

**Not tried by a tester:** the fixes of [a drained first shard](bugs/drained_anchor_loses_root.md), [keys through a newer backup](bugs/newer_backup_undoes_commands.md), [an unread playlist in a rerun](bugs/rerun_takes_part_for_next_event.md), a restarted shard's edge, and bursts of enrolment.

The README's table was simulated at 7318b10a, before two small changes to the scheduler. [Costs](costs-of-0.6.0.md) has the timings and storms.

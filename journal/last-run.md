# The cases and clients' records at 0.4.0

## The cases

All 184 cases of the bugs at 32fec20 ran at 3f83e226, or on later code, mostly at loads of 50 to 250 on 32 cores. The 81 that touch live channels, publishing or a restore of control ran at b09900a8, the last change to the product.
The controls were not run.

| Cases | Result |
|--:|---|
| 176 | Held |
| 1 | library_upload_locks_out_commands broke at a load of 255, where a scheduler took over 30 s to refill. It held at a load of 26. |
| 1 | starved_box_answers_late held, but needs a harder squeeze, and [is open](bugs/starved_box_answers_late.md). |
| 3 | ended_event_loses_start, replaced_edition_deleted_early and overtaken_publisher_exits_after_long_pause held without reaching a purge, which now takes three hours. A try with a faked clock did not start. |
| 1 | repeated_close_loses_credit cannot run. One form of [an adapted copy](changed-tests.md) held, and broke on 32fec20. |
| 2 | [long_range_is_dropped](bugs/long_range_is_dropped.md) and [first_fetch_is_late](bugs/first_fetch_is_late.md) broke. |

## Clients' records

A model tester that had written none of the product wrote the checker. It was run at b09900a8, with seed 2 and 100 s of mixed faults, at a load of at most 11.

| Promise | Wrong | Judged |
|---|--:|--:|
| Verified | 0 | 3,042 |
| Deadline | 0 | 7,285 |
| Slots | 0 | 8,077 |
| Credit, as balances against acknowledged receipts | 0 | 70 |
| Cap | 0 | 5,204 |

No other rule broke. The checker caught 35 of 36 spoiled records. The last, that credit appears within two minutes, had nothing to judge in this run, so the command exited with 2; it held in the tester's own run at 3f83e226.
That run, at a load of 263, had three refusals 3 to 88 ms late. The fallback, DASH, real players, restores and disk hangs were not judged.

## Random schedules

Of seeds 600000 to 600999, none broke a promise. In 600551 and 600814 the top rung was late to return.

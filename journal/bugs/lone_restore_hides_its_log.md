# A replica that was restored alone hid its log, and one that was late never joined

This covers `lone_restore_hides_its_log` and `late_restored_replica_never_joins`. Both came with [the fix for partial restores](partial_restore_is_overruled.md),
and were found by a model tester of the fixes to the ledger and control.

**How it showed.** One replica was restored and two refilled from it. At each later start it told them that it had nothing, and one old disk then
lost acknowledged credit. And when two restored replicas went on with `recover`, the third waited for good.

**Cause.** Empty peers add no share, so the agreed lineage equalled the draft, and the founding looked open. The late replica's sum had its own
share, which the others' lacked.

**Fix.** The sum gains 1, so it never equals the draft. A replica also takes a lineage that lacks only its own share: that one is of the same
state, and it joins as an old disk would.

**Tests.** `RejoinTest.loneRestoredReplicaDoesNotKeepItsDraft` and `lateRestoredReplicaTakesTheLineageThatTheOthersAgreedWithoutIt`.

# repeated_close_loses_credit

**Found by** a model tester of the ledger.

**How it showed.** The disks died during `close`, after the period's file and before `latest.backup`. After the restore and `reconcile`, the
operator repeated the close. The 11 receipts earned since were then in no period.

**Cause.** Every close rewrote `latest.backup`, and the next believed that file for each name that it knew, even one that it had only been told of.
So the ledger's own open leases passed for paid ones.

**Fix.** A close saves `latest.backup` before the period's file, and only if the file lacks a closed period. A close that dies between the
two is finished from the backup. Evidence must have the period as closed, and come from a ledger that was sure itself. It is
[adopted with its open credit](restore_drops_paid_balances.md), so even a later state writes nothing off.

**Cost.** A close reads `latest.backup` through, up to three times. The case no longer runs, since a close is over once the period's file exists. A copy kills the ledger after
the first file, whichever that is, and gives [`--accept-replays`](known_replay_paid_twice.md) in the forms that lose `latest.backup`.

**Tests.** `LedgerRestoreTest.noRepeatedCommandLosesCreditAndNoReplayIsPaidWhileTheEvidenceIsAway` and `aCloseThatDiedAfterItsBackupIsPaidFromThatAndOnlyOnce`.

**The copy was lost, and written again** from this entry. It keeps the case's check, and adds that the first period pays the earlier credit and that the two add up to the balances.
It held on 0.4.0 in all three forms (killed after the first file, without `latest.backup`, without `payouts/`), as did its control. On 32fec20 the first form broke, paying none of 8 receipts,
and its control held. Each ran once. No second reader has checked the copy.

# reconcile_ignores_paid, upgraded_group_pays_twice

**Found by** a model tester of the ledger. One of the operator's tools met it after a single restore, with a period that the first 0.2.0 build had closed, which has no span either.

**How it showed.** Two groups were restored one after the other, without the period's file. The second `reconcile --paid` exited with 0 and
changed nothing, and the next period paid that group's 9 receipts again.

**Cause.** The first group says how many groups a period spans. Having only been told of it, it said 0, and that was read as "not this group".

**Fix.** A span of 0 is unknown. `latest.backup` decides if it knows the period, and otherwise the operator's word does.

**Cost.** Without that file, naming a period that is older than the group writes off what its backup held open. The case's last close is now refused for want of
[`--accept-replays`](known_replay_paid_twice.md), so it holds without judging the payout; a copy gives that word and does.

**Test.** `LedgerRestoreTest.aGroupThatIsRestoredAfterTheFirstTakesTheSameWord`.

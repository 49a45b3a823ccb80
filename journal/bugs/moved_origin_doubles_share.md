# Moving an origin that was only cut off broke the cap

A model tester of the core under faults found this, and so did one of the operator's tools (`moved_origin_doubles_cap`).

**How it showed.** A site was cut off with its origin, and the operator moved that origin as for a dead host. Three origins then sent 29 Mbps under
a cap of 20, for as long as the cut lasted.

**Cause.** Shares go by index, so the new address had the share at once. The old process gives it up only when it sees the new directory.

**Fix.** Control's leader refuses the `apply` unless the old origin answers and follows control, or its host refuses the connection, as after
the manual's "stop". Silence needs the operator's word, `apply --stopped`. The refusal comes before the log, so stored entries replay as before.

Holding the share until the old origin's passes ran out would not do: a scheduler in the same site goes on issuing them. Holding it until the old
address confirmed would need the same word for a dead host, and a new stored format besides.

Both cases expected `apply` to succeed. Their adapted copies measure the cap through the refusal, then stop the old origin, give the word, and
measure again.

**Cost.** Moving an origin whose host is dead takes one more option.

A firewall that answers control with a reset looked like a stopped origin, so [every move now takes the word](moved_origin_restarts_with_share.md).

**Test.** `ControlServerTest.anOriginThatMayStillBeServingIsMovedOnlyAtTheOperatorsWord`.

# A ledger leader that homes could not reach stopped all credit

**Found by** a model tester who checked a recorded cluster, from reading.

**How it showed.** In a test on real replicas, a box that reached only a follower was never answered. The group stays healthy meanwhile, and after three hours a busy box is full and stops lending.

**Cause.** Followers only sent boxes to the leader, and the leader keeps its place while they hear it.

**Fix.** A follower samples the batches that it sends on (`Returns`). If one comes back, it takes all batches itself for 10 s. It checks them, and has the leader commit its entries, through the admin port.
Boxes of every release already come back, so the protocol is unchanged.

| Not taken | Why |
|---|---|
| The leader steps aside | Other homes may not reach the next one, and any home could then unseat leaders. |
| Followers always relay | Two thirds of the load would take a second hop. |

**Cost.** One route that takes a server's certificate; a server could already make receipts. An unlucky or lying box can keep a follower relaying. The simulator's log does not relay.

**Tests.** `LedgerClusterTest.aBoxThatReachesOnlyAFollowerIsCreditedOnce`, seen to fail first, and `LedgerEntryTest`.

# Another cluster's payout was exported, and a restore needed the admin token

**Found by** a model tester of the operator's tools: the first from reading, the second seen once.

**The payout.** `ledger export --period` read any `payouts/NAME.zip`, though every cluster gives out the same ids to its boxes. It now checks the cluster that the file names, as a restore does.

**The token.** `restore --index` runs on a replica's host, which should not hold the token, and used it only to ask whether the replicas had stopped. It asks with the server's certificate where there is no token, for control too.

**Tests.** `ClusterFolderTest`, seen to fail first.

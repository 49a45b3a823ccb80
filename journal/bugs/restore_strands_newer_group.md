# restore_strands_newer_group

**Found by** a model tester of the operator's tools.

**How it showed.** A group that was newer than the backup lost two of its three disks. `restore --index` founded those two empty, the group could not start, and
`/health` advised emptying the odd one, which had the only copy.

**Cause.** Whether the group still had data was judged from the folders on one host.

**Fix.** A group that the backup lacks is founded only if all three replicas are seen to be empty, or the operator says `--all-lost`. Otherwise it is left for `recover`.

**Cost.** One more option when such a group is lost whole, on separate hosts.

**Test.** `LedgerRestoreTest.aReplicaOfANewerGroupIsNotFoundedEmptyAloneAndAnotherClustersBackupIsRefused`.

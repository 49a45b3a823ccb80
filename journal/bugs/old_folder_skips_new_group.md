# old_folder_skips_new_group, stale_file_drops_ledger_group

**Found by** two model testers, of the ledger and of the replicas.

**How it showed.** A ledger group was added, and the nightly backup and the monthly close went on running from an earlier copy of the
cluster folder. `export` printed 50 of 92 receipts, `close` closed a period of 50 and `backup` saved one group, all with status 0.
Restoring that backup lost the other 42.

**Cause.** `LedgerClient` counted the groups in the local `cluster.toml`, and asked nobody.

**Fix.** The probe that finds a group's leader now also brings each replica's own group and the number of groups in its directory.
A file that lists fewer, or puts a replica in another group, is refused before any call. The highest count wins, since groups are only
added and the leader's directory may be the stale one. Asking control was the other option, but payouts must work while it is down.
A replica also refuses to give the balance of another group's box, which it would have called zero.

**Cost.** Commands wait while no replica of a group has a directory. A replica of an earlier release reports neither number and is
believed, so that a backup can be taken before an upgrade.

**Test.** `LedgerClusterTest.aFileThatLacksAGroupOrSwapsTwoIsRefusedByEveryCommand`.

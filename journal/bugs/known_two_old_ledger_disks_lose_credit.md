# known_two_old_ledger_disks_lose_credit (N127)

**Found by** a model tester of the operator's tools, from the assumptions of promise 4.

**How it showed.** Two replicas acknowledged 3,200,401 bytes while the third was down, and came back with earlier disks. All three were healthy, and the export was empty.

**Cause.** A starting replica asked only its two peers.

**Fix.** It also asks [servers outside the group](../ledger-sightings.md). If no disk reaches what they were told, the group waits, and says that it has lost changes.
One of the latest disks, or a newer backup, brings them back. Otherwise no copy is left, and `recover` gives them up.

**Cost.** As for [blank disks](known_blank_ledger_pays_twice.md).

**Tests.** Two stories in `BlankLedgerTest`, and two in `RejoinTest`. `LedgerWriteOffTest`'s story of three old disks now has to `recover` them first.

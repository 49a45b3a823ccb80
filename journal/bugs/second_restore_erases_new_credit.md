# After a second restore of one backup, an ordinary reconcile erases new credit

**Found by** a model tester of the fixes to restores. **Open:** no fix has been tried.

**Kind:** acknowledged credit is lost.

**Promise:** B4, L20, and docs/ledger.md: "Credit given since the restore is kept".

**Trigger:** a backup is restored and reconciled; a box restarts and earns; a period is closed. The same backup is restored again with `--index`. The box starts from an old disk and earns. `reconcile --paid 2027-01`, with `latest.backup` in place and no `--accept-*`.

**Seen:** 12 receipts (1,100,785 bytes) were acknowledged and exported. After the reconcile they are in no period and not in the balance. Broke in its one run, with no time to repeat it. The control, in which the box keeps its disk, held.

**Cause** (read): `Accounts.apply` answers a recall with the backup's highest term plus `RESTORE_LEAP`, which is the same after every restore. The close remembers terms from after two leaps, so the box's new term lies below them, and `Reconciler.adopt` takes its leases for paid ones. It is under "What is left" in the journal's late_close_erases_new_credit, there from reading only.

**Brought in by the changes?** Not shown. 347c42c2 leaves it open and, by reading, widens it: a reconciled group now leaps at every start of a box, so the close's terms stand whole leaps higher. Not run on 32fec20.

**A fix might** size the leap by the calendar or the backup's age, or make starts blind while the group takes notes.

**Test.** `tools/known-issues/cases/second_restore_erases_new_credit.py`, which is expected to fail.

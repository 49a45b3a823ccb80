# restore_rolls_back_sound_group

**Found by** a model tester of the operator's tools, with two ledger groups.

**How it showed.** One group lost its disks. The manual's restore also rolled back the other, which then paid 1.7 of 2.9 acknowledged MB. Every command exited with 0.

**Cause.** `Restore.spared` spared only groups that the backup lacked. Nothing read what the replicas held.

**Fix.** `restore` replays each stopped replica's snapshot and log. If one holds credit or a period that the restore would lack, its group is left as it is; with `--index`, that replica is. `--accept-loss` overrides it.

**Cost.** A restore reads the present data once. To roll back on purpose now takes the option.

**Test.** `LedgerGroupsRestoreTest.aGroupThatHasLostNothingKeepsItsCreditUnlessThatIsGivenUp`. Other stories restored over sound disks to stand for a loss; they now delete the disks first.

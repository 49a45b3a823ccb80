# After a total loss, a ledger group founded itself blank

Found by a model tester who tried the known limits on real processes.

**How it showed.** Every disk was lost, and control's backup was older than the second ledger group. After `apply` that group's empty replicas
were healthy, so nobody restored them. The period paid 4,200,000 of the 6,500,825 bytes in the ledger's backup.

**Cause.** Both `apply` and a waiting replica took a group that control lacked for a new one.

**Fix.** That is evidence only from a control that has never been restored or recovered, which the directory shows (`Replicas.knowsEveryGroup`).
Otherwise the replicas wait, and `apply` and their health name the two ways on: `ledger restore`, or the new `ledger found`.

**Not taken.** Asking for that word for every group would have broken the steps of 0.5.0's manual where nothing is in doubt. A restore that heard
every server was no better as evidence: all of them may have had old disks.

**Cost.** Once control has been restored, adding a group takes one more command on each host.

**Test.** `ReshapeTest.aGroupThatARestoredControlLacksIsFoundedOnlyOnTheOperatorsWord`.

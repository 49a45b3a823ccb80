# Any user of the host could read master keys in control's log

Found by a model tester of keys and upgrades.

**How it showed.** Under a umask of 022, control's log and snapshot had mode 644 in folders of mode 755, with every master key in plain JSON.

**Cause.** Ratis makes its files as the umask has it, and nothing made their folder private.

**Fix.** `replica/` gets mode 700 when it is made, before its first snapshot, and again at each start. So does a folder that a restore moves aside.
Folders that earlier restores moved aside keep their modes.

**Test.** `ProvenanceTest.runningReplicaKeepsOtherProcessesAndUsersOut`.

**Cost.** `replica/` must belong to the user that runs the replica, and other users, such as a backup's, can no longer read it.

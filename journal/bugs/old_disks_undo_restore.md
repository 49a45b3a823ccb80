# Two old disks beside a third that has the commit

The manual said that two old disks "cannot be noticed", while its promises needed only one replica to keep a commit. A model review of the manual
pointed that out, and the model that fixed replication tried it on real processes.

**What held.** Two ledger replicas were rolled back, with the third in turn the running leader, a running follower, restarted with them, and late.
No credit was lost (`known_two_old_disks`): a replica starts only once both others have answered, and supports no log shorter than theirs.

**How it showed.** Disks from before a restore are different. Terms start again at a restore, so the old pair's logs counted as further than the
third's. They elected a leader and served the old history, and the third's advice was to empty it.

**Fix.** An answer from another lineage no longer counts, so they wait, and say why.

**Cost.** Beside one such disk, neither good replica can restart until it is emptied. Before, that depended on whose log was longer.

The odd replica now waits before it loads its snapshot. So `LostDiskTest.replicaFoundedAgainFromABackupIsNotFedTheOthersLog` no longer finds the
backup in memory; it checks that nothing was applied or logged, and that the snapshot's bytes are unchanged.

**Left.** If the third was behind, every copy of the commit is gone, and the three disks are just what they would be had it never been made. No
replica can notice that.

**Tests.** `RejoinTest.twoDisksFromBeforeARestoreDoNotOutvoteTheThird`; `LostDiskTest.twoOldDisksTakeWhatTheThirdKept` keeps what already held.

# A hung disk stalled its group, or went unnoticed

This covers `leader_disk_hangs`, a limit known from the manual, and `hung_follower_looks_healthy`. A model tester of replication showed both.

**How it showed.** With the leader's disk hung, no command worked while `status` passed. With a follower's, the group had no spare and nobody was told.

**Cause.** Beats need no disk, so everyone kept hearing everyone, and nothing watched whether entries were being stored.

**Fix.** A replica that has stored nothing for 4 s, while its own log or the leader's commit index is ahead, reports `WAITING`. That also covers a
link which passes beats but not batches. A leader in that state steps down once both followers have stored more than it has. If all three disks
are slow it stays, so slowness causes no round of elections. Time in which the process was paused does not count.

Beats now go one at a time, since one in a new term waits for the disk, and each later one would have left a thread behind it.

**Left.** A hang shows only when there is something to store.

**Test.** `HungDiskTest`, which puts a pipe in place of the log's folder.

# An origin on a snapshot of another's disk sent its share beside it

**Found by** a model tester of the fixes to origins.

**How it showed.** An origin with `bind = "0.0.0.0"` was cut off, a second host started on a block snapshot of its disk, and the name was pointed there. The two sent 16 Mbps under a cap of 10.

**Cause.** A folder brought its [seat](origin_moved_by_name_doubles_cap.md) to any machine with the same listening address. A snapshot keeps a folder's marks, and a wildcard, like a container's private address, is the same everywhere.

**Fix.** On another machine, the folder's seat counts only while the directory gives homes the addresses that it gave when the seat was saved. That is judged under each directory, since the replacement may start before the name is moved.
A new container is told from another machine by the kernel's boot id with the folder's device and inode, which prove that both take the same lock.

**Not chosen.** Never taking a seat to another machine: a host's reboot would then unseat a container whose hardware address is drawn anew.

**Cost.** A volume that moves to another machine and address needs `apply --stopped`, with one or two origins. Nothing tells it from a snapshot.

**Left.** Two hosts that homes reach at one address, or clones with the same machine id and hardware addresses, pass for one.

**Test.** `SeatTest.aSnapshotOnAnotherMachineLosesTheSeatOnceHomesAreSentThere`. The tester's script holds, and so does the strict one for a move by name.

# A replica whose full disk was freed waited for a dead peer

Found by a model tester of the operator's tools. It is K66 without a restart.

**How it showed.** One replica was down, and another's disk filled and was freed. The group stayed down and asked for `recover`.

**Cause.** After a fault of its disk a replica started over as if its process had, so it needed both peers to tell it what it might have promised.

**Fix.** The process remembers its term, and the furthest entry that it has acknowledged or committed. That stands in for one peer, whatever became of the disk. It still needs the other, so that it does not count as caught up while it is behind.

**Test.** `LostDiskTest.replicaWhoseDiskWorksAgainRejoinsWithTheThirdDown`, as leader and as follower; `RejoinTest.whatTheProcessRemembersStandsInForOnePeerThoughItsDiskIsOlder`.

# After a restart, boxes that joined shut out every ask

**Found by** a run of one whole region on eight machines.

**How it showed.** No ask was answered for 14 s, and the region was not back after 70.

**Cause.** A shard that was behind shed only asks, and joins alone kept it behind.

**Fix.** It puts off strangers' beats and joins too, and a large shard's boxes do not hurry when they are warned. [The runs and the cost](../playing-before-joining.md) have their own entry.

**Test.** `BehindShardTest`, and `MembershipTest.theyKeepTheirTurnsWhenViewersWarnThemOfARestart`.

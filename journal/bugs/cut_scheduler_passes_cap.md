# Central passed the cap while a region's schedulers were cut off

**Found by** a model tester of the core.

**How it showed.** Under a cap of 1 Mbps, with 80 homes at a live edge, a firewall counted 1.44 for as long as both schedulers were cut from the other servers.

**Cause.** An origin forgot a shard's [placement](placement_passes_cap.md) after 1.5 s of silence, as if it were dead. A shard that heard no origin told each a part of 0.

**Fix.** An origin leaves twice a silent shard's last rate for as long as the directory lists it, since the cut had doubled placement. A shard that hears no origin tells each an even part.

**Not chosen.** Having such a shard keep to its last rate: it cannot tell a cut from dead origins, and boxes are then all that viewers have.

**Cost.** That much is unused while a scheduler is dead, or cut from only some origins. The earlier test demanded that it be free, and now demands that once the shard is removed.

**Left,** until [egress was reserved](../reserving-egress.md). A crowd that comes during the cut is not counted, and an origin that restarts during it knows no rate.

**Test.** `PlacementUnderCapTest.itStillDoesWhileTheShardIsCutOffFromItButNotOnceThatIsRemoved` failed before, for both kinds of cut.

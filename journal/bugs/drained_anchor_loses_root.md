# A root that left was not replaced while its channel's first scheduler was drained

**Found by** a model tester with a record of requests, on real processes.

**How it showed.** A small channel's first scheduler was drained, and then its only root was killed. For 23 and 27 s the relays had no top rung and viewers were refused, beside six idle boxes.

**Cause.** A shard counts a viewer, and orders relays for it, if the viewer says that this is the first shard it can ask. One drained shard still answers, so the shard that had got its boxes was never first.
And a shard mended a tree only while it had counted a viewer, which it has not just after it inherits relays, from a drained shard or its own last start.

**Fix.** While a channel's first shard is drained, the others take its viewers' asks as first. A tree is also mended for a grant's life after a beat has shown a relay that the shard did not know.

**Tried first.** Mending for a grant's life after any grant. That did nothing for a stripe whose relays are all roots, since only a first ask adds to those.

**Not chosen.** Having homes pass over one drained shard. It has its boxes for a minute, and that would change every search on demand too.

**Cost.** An inherited tree that nobody watches may be mended for 100 s. During a drain, a viewer that asks two shards may be counted at both.

**Tests.** `SmallTreesTest.aRootIsReplacedWhileTheChannelsFirstShardIsDrained` and `soItIsByARestartedShardThatNoViewerHasAsked`, both seen to fail first. After a restart at which viewers could ask, the root was replaced without the fix too.
The tester's case and the simulations were not run again by the fix's author.

**Not tried.** The tester suspects the same of a first shard that has no boxes or is cut off from them, and of `--expect` while it is drained. The fix covers neither.

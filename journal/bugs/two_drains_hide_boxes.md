# two_drains_hide_boxes, simultaneous_drains_empty_region

**Found by** a model tester of the operator's tools.

**How they showed.** With two of three schedulers drained, viewers were refused a third of a film that the boxes held. And two drains at once, beside a silent third scheduler, both exited with 0 and left no box lending.

**Cause.** A viewer looks beyond a shelf's two shards only while one of them is away, and a drained shard still answers. `drain` took a drained scheduler for one at work.

**Fix.** Once two of a region's schedulers are drained, answers name their shards among those that are down, which homes of earlier releases understand too. A single drain is as before.
At first the second was named at once, while it still had its boxes, so viewers were refused during that drain (second_drain_refuses_viewers, by a model tester of the fixes). It is now named after a minute.
`drain` counts only schedulers that are not drained, so the later of two fails and names `--undo`.

A flag of its own in the answer was the other idea, but only new homes would have read it. A shard that fell silent once it was empty would have cost each viewer a timeout.

**Limits.** As when both are stopped, nobody fills the shelves of those two shards meanwhile, and `--preheat` says so. Answers can name only a region's first 64 shards.

**Tests.** `DrainedShardsTest` and `InForceTest.aDrainFailsIfTheOnlyOtherSchedulerInReach...`, both seen to fail first.

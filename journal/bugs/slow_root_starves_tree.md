# A root with a slow line to the origin starved its channel

**Found by** a model tester of the core under faults.

**How it showed.** A thin channel's one root got half the channel's rate from the origin. Six viewers played 15 of 90 segments, beside seven sound boxes.

**Cause.** A root was [replaced](stalled_root_is_never_replaced.md) only if no origin answered it.

**Fix.** `RootSupply` adds up for how long an origin has been sending each segment. If two of the newest ten took one and a half periods, and 2.5 s, the root's beat says so. Time spent turned away or catching up does not count.
The shard dismisses it, unless no origin's share could feed any root.

**Considered.** Counting segments that were given up with no refusal. But starved viewers fill the origin, which may then turn the root's retries away, and a rung that is published late is given up too.

**Cost.** A new place in a beat, 253, which a shard of 0.5.0 takes for the highest level. If an origin's own line is too slow for its share, each stripe replaces a sound root every 10 s.

**Tests.** `SmallTreesTest.rootsThatGetHalfTheChannelsRateFromTheOriginAreReplaced`, seen to fail first, and `rootsStayIfItIsTheOriginThatIsTooSlow`. Under a large cap the first passed without the fix.
The case and its control held, each with 90 of 90 segments.

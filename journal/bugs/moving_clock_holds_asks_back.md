# Homes on real clocks took their shards for silent, and fetched from origins

**Found by** a run of `known_boxes_not_asked_after_the_end`, which could not start: late viewers got none of an event's opening from the boxes that had it. It came with [the pauses of unanswered homes](../unanswered-fleets.md), and no release has it.

**How it showed.** All 16 segments came from an origin, for twelve new homes in a row. With 0.7.0, and with the commit before, only the first home's first two did.

**Cause.** `Asker.dueUs` answered "now" by reading the clock again, and its callers compared that with their own earlier reading. On a real clock it was often a microsecond later. A pool then took itself for held back, told the home that its shards gave no answer, and asked to be woken at once.
A knock at a shard was put off likewise. The simulator's clock stands still within a call, so nothing there showed it.

**Fix.** The caller passes its own reading.

**Wrong guess.** The same commit lets a shard send a channel's viewers past their first shard. Leaving that out changed nothing.

**Test.** `UnansweredFleetTest.aClockThatMovesBetweenTwoReadingsHoldsNoAskBack`. `Stage.readingTakesUs` gives any test such a clock.

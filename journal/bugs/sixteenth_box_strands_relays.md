# Relays were stranded when a shard's count of boxes crossed 16

**Found by** a model tester of relays, by reading. One of the core under faults saw it once, with no control.

**How it showed.** After one of 16 boxes was switched off, old viewers played from boxes and new ones got 503.

**Cause.** Whether a channel was striped went by the count of boxes alone. Relays of the other kind were named no more, but kept their boxes, and their roots a whole copy's worth of the cap, for as long as they had guests.

**Fix.** A channel stays striped while every stripe has a relay. When the kind does change, the old relays are dismissed 10 s later, once boxes have stopped arriving.

**A first try** dismissed only stripes. From 15 boxes to 40, both trees then ran side by side, and a request was downgraded.

**Tests.** In `SmallTreesTest`: `stripesOutlastTheSixteenthBox`, and `newViewersGetRelaysAfterTheCountOfBoxesHasCrossedThatForStripes`, which failed from 16 to 6 and from 15 to 40. From 16 to 15 it passed without the fix.
The tester's script then held on real processes, once.

# Nothing was copied for ten minutes after a third of the boxes had left

**Found by** a model tester of the core under faults, from reading.

**Cause.** A warm shard orders no fills or run copies during an outage, since they would take the uplink that viewers lack, and the boxes usually return.
It counted a silent box as expected back for as long as it remembers its reputation, ten minutes. A new title stayed on the origin meanwhile, and a thin run thin.

**Fix.** `Census` waits two minutes for a silent box. After that the usual limits on load and on fills at once apply.

**Cost.** An outage of over two minutes now causes some copying that the boxes' return makes needless. That was not measured.

**Test.** `CachesTest.aNewTitleIsCopiedWithinMinutesAfterHalfTheBoxesHaveGoneForGood`, seen to fail first.

# Boxes copied none of a channel's past from before its lowest rung was added

**Found by** a model tester of relays.

**How it showed.** Three homes that started over each got all 48 segments from the origin.

**Cause.** A copy waited for ever for the lowest rung's first segment, which had never existed.

**Fix.** A copy of a channel's run passes over whatever origins lack, rung by rung. That replaces its guess of where the window begins.

**Test.** `StartOverTest.aRunFromBeforeTheLowestRungWasAddedIsCopiedOnTheRungThatItHas`.

# A live MPD that ended by its last period's duration never ended for players

**Found by** a model tester of sources.

**How it showed.** A minute after the source's end, the publisher still ran and `status` called the channel frozen.

**Cause.** Only the root's duration counted, and only without an update period.

**Fix.** `Mpd.endMs` takes the earliest of that duration and `availabilityEndTime` and, if no update is promised, the last period's `duration` and `endNumber`. A length that has moved on twice while updates are promised is taken for a running total, and ends nothing.

**Test.** `MpdTimeTest.anEventEndsWhereItSaysAndNoSooner`, seen to fail first. `aLengthThatGrowsWithTheEventIsNoEnd` guards the other side.

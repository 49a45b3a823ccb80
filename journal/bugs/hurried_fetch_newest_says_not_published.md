# A hurried `fetchNewest` denied a published segment

**Found by** a tester of viewing, once, in a record of library calls. Pausing a process did not repeat it; a sweep of deadlines on a fake clock did.

**How it showed.** With no fault on, a call of 189 ms was refused as `NOT_PUBLISHED`, from a segment that had played 8 s earlier.

**Cause.** A request that ran out of time with neither a probe nor a fetch under way got the reason for a channel that stands still. That is also the state between a shard's answer and the fetch that follows it.

**Fix.** Such a request is refused as `TOO_SLOW` if the home knows that its segment exists.

**Cost.** None.

**Test.** `FollowerTest.aRequestThatRunsOutOfTimeIsNotToldThatAKnownSegmentIsUnpublished`.

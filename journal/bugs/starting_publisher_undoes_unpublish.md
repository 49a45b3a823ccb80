# A publisher that was starting undid `unpublish`

**Found by** a model tester who judged records of the core.

**How it showed.** A restarted `publish --live` was paused after it had found its channel running. `unpublish` succeeded, and two seconds after the pause the channel was back.

**Cause.** Control gave one refusal for "unpublished" and "has another publisher". The publisher started over, found the name free, and listed a new programme.

**Fix.** Control refuses to list a name that was [removed after its publisher began](../removals.md), and the publisher exits with 0 in any state.

**Cost.** An upload on demand that an `unpublish` overtakes is refused too, with status 2. Running it again resumes it.

**Tests.** `ChannelTest.andOneThatIsStillStarting` and `RemovalsTest`.

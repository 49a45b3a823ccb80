# A finished event with the last one's closing was passed over, with status 0

**Found by** a model tester of clients and connectors, by reading.

**Cause.** An encoder that lists the recording's last segment counts as the same event.

**Fix.** If the two have other segments at the same place before that, `publish` exits with 2 and says to unpublish first.
Replacing the recording was rejected: a standby's encoder that took over looks just the same, and may have only the event's later part. A plain rerun on that one now exits with 2 too.

**Test.** `RerunTest.aFinishedEventThatOnlyClosesAsTheLastDidIsNotPassedOverInSilence`, seen to fail first.
